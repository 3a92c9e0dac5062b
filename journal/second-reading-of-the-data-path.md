# A second reading of the data path, and of its changed tests

Somebody who wrote none of it read what changed after 407626e7 in the sums, the bank's base and the witnesses.
Two faults were found, [bug 292](bugs/292-a-standby-waits-without-a-piece.md) and [bug 294](bugs/294-a-newly-shared-tensor-is-rounded.md).

## What held

| what | how it was checked |
| --- | --- |
| A large result that is written once | 240 random runs of whole nodes in memory, not kept as a test. Two disks were lost or rotted 10 to 30 s after a receipt, and two more were lost after the retirement |
| The vector code of `residue`, `wide`, `narrow`, `ckks` and `model` | Their short tests pass with AVX-512 off, and with AVX2 off too. They compare with the portable code, or with Lattigo. `wide`'s AVX-512 was not read |
| The noise | By reading, it has the same number of coins from a fresh stream |
| A step of the base that is not synced | `TestAPowerCutAfterEachFetchCostsNoBase` tears the newest state at every bank, in four ways. It cuts no real power |
| TLS sessions on disk | `TestASessionFromTheDiskDoesNotReachARevokedNode` |
| Departures, proofs of a deadline, forwarded vouchers, the ledger's shortcut, files freed in the background | By reading only |

We first took a failed check of a receipt, in the middle of a pass over eight pieces, to leave a sum that lacks some. The caller drops that sum.

## What is left

- The simulation's disks had no hard links, so it never played a result that is written once. `lab/simulation/links.go` adds them, with rot that strikes both names.
  With it, 1,560 seeds made some 9,000 links and lost nothing, and `TestInnerBuild` passes. It was held back while no seed of `TestSeedsWithRuns2` reached a refused run. With later traces one does, and 4,000 more seeds made 22,154 links and passed.
- The simulation's seed 3222 waits for ever with three sound nodes. Two nodes die 1.5 s apart, and one of them is drained and removed. That is [the wait after a departure](departures.md#what-it-costs),
  and the status names the other. The simulated operator follows that advice only after a revocation of its own.
- By reading: a node that has come back can count as lost until it next speaks or is greeted, some 5 s later. Meanwhile a close gives it only twice the time of the others, so it may still count as out of reach.
- By reading: a signature that a round is overdue names the federation and the round, and not the founding. A compromised node that kept two from a trial with the same kits could close that round at its quorum.

The last three have been mended since: see [the departures](departures.md#waits-that-safety-did-not-need) and [bug 277](bugs/277-a-forged-deadline.md#a-proof-that-was-kept).

## The tests that changed

| test | verdict |
| --- | --- |
| `TestTwoOfFiveNodesSayWhomTheyAwait...` revokes all three dead nodes | Right. It used to demand bug 275 |
| The simulation's operator follows all the advice after a revocation | It asks less progress, for that round and the next. That is the price of the same fix, and no check of safety changed |
| Forgers and fixtures get two signatures that the round is overdue | Right: the forger is stronger. `forged_schedule_test.go` has the one without them |
| The planted "one clock decides" also switches off the proof; the miscounts moved to `AddAll` | As strict |
| The lie "a forged ack" drops a third ack | As strict. Only verified acks count, for the zones too |
| The fake disk's rot adds 1 | Needed, since two flips of one linked file cancelled |
| `intercept` hides `retired` in the mail | **Weaker**: the client's tests of a forged retirement never meet the new path. `TestNothingIsDeletedUntilThreeNodesSay...` now checks it, and fails if a node goes by the ledger's word |
| `TestHoldersThatCannotSaveShares...` has no screen | **Weaker, and left so.** It was an expected failure. The limit of eight with a screen is asserted at a holder, but no longer for a whole round |
| `TestAHolderTakesOnlySoManySoundShares...` counts to 32 | It follows the new limit |
| The expected failures of bugs 139, 160 and 185 assert the refusal | They play the same cases. None of the three is fixed |
| `TestRescalerRoundsExactly` moved to `wide` | Stricter: more moduli, ties, and each kernel |
| The clipped 40 is set after `SharedBase` is made | Right. It used to demand bug 288, and the other case has its own test |
| Fixtures with a lone `running_var` got their layer, or `local=` | They follow bug 286 |
| Initial weights are sealed, or given by the banks; `bank cap` stands for `bank enrol` | As strict |
| The known bugs 13 and 275 lost their marks; the liars' oracle reads the mail | Stricter |
| Those of `admission`, `speed`, `control`, `fold` and `remote/sites_test.go`, and Python's trainer and large base | New signatures or more cases, with the same expectations |

## Later changes, by those who drilled and who mended

| test | verdict |
| --- | --- |
| [The four of the drills](changed-fault-tests.md#recovery-and-backups): the failed listing, `TestRestore`, `migration_test.go` and `slips.txtar` | Each only adds a fault or a check. The first now runs only on Linux, as it did at 407626e7 |
| `init-after-the-loss-of-every-disk.txtar` waits until the kit has noted the revocation | Right: the wait comes before the fault. No test has the advice to a kit that missed it |
| The planted miscounts of `cmd/sealedsum` moved to `AddAll` | As strict |
| The impostor and `cases_of_trust.py` count each shard of a run | Each shard and part is compared as before. How shards are grouped into runs is not, since that is random |
| Fewer seeds are searched for "report outlives restart" | As strict: one must still catch it |
| `bank enrol --model` warns, where it refused | It follows the product |
