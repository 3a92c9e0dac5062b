# Changed tests: the last large changes

A model that wrote none of them read every change to a test since c4827ed2, and to the simulation's oracle. Tests that only gained cases or arguments are left out.

| test | verdict |
| --- | --- |
| [`TestNewAuthoritiesComeByLetter`](authorities-by-letter.md) | Stricter. `TestAStateFolderAddsNoAuthority` has the lost line, and three refusals |
| [The two tests of moved results](spare-copies.md) | As strict. One unseen rot now stops the deletion, where it took three. The case of a replica that gives no answer remains |
| [`TestANodeIsUnfitIfOneWriteHangsWhileOthersEnd`](spare-copies.md) | As strict. Only the words differ |
| [`TestSpeedsThatKeepWaveringMoveARoundsShardsOnlyAFewTimes`](moves-of-shards.md) | As exact, but **it allows more**, since the product does. Wavering speeds now move shards every 31 s for as long as a round lasts. No promise bounds that |
| [The two tests of late sums at the door](window.md) | They went with their rule. The new test bounds the uploads under way and the whole time. **No short test bounds the wait from an entry to its receipt under load**, which was that rule's purpose. That is left to the benchmarks |
| [The played cluster, and `feature_names`](trees.md) | As strict. The lost check of the columns' order is back |
| `TestThreeNodesKeepTheirPaceBesideAVerySlowDisk` | It is still expected to fail. It now has a control with a dead node, which passes |
| [The oracle's `hasMoved`](spare-copies.md) | Stricter. A copy that was lost before the question no longer counts. It still sets no limit on the time from the question to the deletion |
| [The oracle's `isIrreplaceable`](spare-copies.md) | **It allows fewer faults**, while a node is about to delete a moved result. At first that lasted until the node restarted. It now ends once the node has decided to keep its copy |
| [The operator's `findWitnesses`](spare-copies.md) | **It excuses one more wait**, which the known issues name. It excuses no loss |
| The oracle's `checkRemoval`, which nobody had listed | It passes over a sum that a strike has voided. That is right, since such a sum includes an update that must not count. The pieces and the later sums are checked as before |
| `make simulate`, which nobody had listed | It has four times as many ordinary seeds. But it has 1,600 for each test of liars where it had 2,500, and 250 with runs of pieces where it had 500. Only half of those 250 send twice. All the counts have since been doubled |
| [The test of a download that is held](a-held-download.md) | Stricter. It still fails unless a lie is told, and that must now be during the download |
| [`plan.txtar`](a-held-download.md) | As strict, with the new size |
| `TestUploadsThatAreSentTwiceHaveTwiceTheTimeAndTheWindow`, which nobody had listed | As exact. The window now doubles only once uploads have been timed, and the test checks it before and after |
| `withOpenRound` in `rules/shares_test.go`, which nobody had listed | Its ciphertexts have 120,000 bytes, and not 160,000. No assertion changed, and the file's tests also pass with the old size |
| `TestNewAuthorities` | It failed, since the manual had gained `cert show`. It now runs that, and compares each bank's fingerprint with the authority's. That change is the checker's own, and another model read it and found it stricter |

These came later. Another model checked them, [below](#the-check-of-those-and-of-two-fixes).

| test | change |
| --- | --- |
| The liars' oracle | It also counts a voucher that an honest node sends straight to the publisher. It had seen only those in the ledger, and so took a published round for one that nobody had vouched for |
| The lie that misleads a client | It gives up if its made-up kit has over 16 million parameters. The simulation's own array of values had run into its limit on memory |
| The four tests of the ledger's pace | Their callers come 1 ms later, so that none comes just at a tick. The bounds are the same. `TestOnlyACrowdThatUploadsWaitsToShareItsReads` had counted 31 reads, for a bound of 30, in 128 of 300 runs on a busy machine, and then passed 950 of 950. Eight of those reads are the view's own checks |

## The check of those, and of two fixes

| change | verdict |
| --- | --- |
| The liars' oracle | Right in its aim, since an honest node forwards only its own signed report. **The checker missed a fault**: the oracle read the request after a lying receiver could change it. A seed found that, and [it is mended](before-the-release.md) |
| The lie that misleads a client | Slightly laxer. It no longer tries a kit with over 16 million parameters, and counts no lie that it did not tell |
| The tests of the ledger's pace | As strict. They passed 300 times on a busy machine. With a tick of half the length, the two that count calls fail |
| 29ced874, the least window between far sites | Sound, and its test fails without it. It can only widen the window, so it cannot stall. It goes by the farthest site, so one node that is alone in its zone and delays its handshakes can raise every door's least window to 1.5 GB of updates. That is 7 of 200 MB, and the other limits still hold. This was read, and not run |
| 52a7d77e, a late read that hid damage | Sound, and its test fails without it. **It left two of its kind**, which unit tests showed. A late read after a restart still outweighed a read that had failed, and damage that was found under a linked file's other name. [Both are fixed](before-the-release.md) |

The checker also read the other deletions of pieces, sums, results, drafts and snapshots for stale knowledge. A keeper's late read can take a chunk off its list of rotten ones, but the damage has by then ordered a new reading of all.
That reading **missed a loss**, in which a node deletes on records that it has not yet logged. [A script found it](../testers-scripts-before-the-release.md#the-loss).
