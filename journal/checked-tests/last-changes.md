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
| [The oracle's `isIrreplaceable`](spare-copies.md) | **It allows fewer faults.** A node that has asked for the reads stops counting as a last copy until it restarts, even if it never deletes. That concerns only moved results of retired rounds |
| [The operator's `findWitnesses`](spare-copies.md) | **It excuses one more wait**, which the known issues name. It excuses no loss |
| The oracle's `checkRemoval`, which nobody had listed | It passes over a sum that a strike has voided. That is right, since such a sum includes an update that must not count. The pieces and the later sums are checked as before |
| `make simulate`, which nobody had listed | It has four times as many ordinary seeds. But it has 1,600 for each test of liars where it had 2,500, and 250 with runs of pieces where it had 500. Only half of those 250 send twice |
