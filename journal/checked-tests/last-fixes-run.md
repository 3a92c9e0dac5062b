# Changed tests: the fixes after commit 3f7b5c18, run without their fixes

Another second reader, a model, wrote none of these changes. It read every test that had changed by commit 11346fb0, and came to its verdicts before it saw [the first reading](last-fixes.md).
Where a row says that a test fails, the reader saw that. Tests that only gained cases, or followed a changed signature, message or helper, are as strict and are not listed.

## Weaker tests

| test | what it no longer shows | was the old one wrong? |
| --- | --- | --- |
| The check `only_receipts_count` | That an update is in no sum if its bank was revoked during the call, and was told that it may still count | Yes, a commit just before a revocation stands. The excuse first took any refusal with those words, and since commit 265b081f demands the revocation. Not run |
| The simulation's `hasMoved` | That a node keeps a result once it has heard of a lost copy by another call, within 4 s of its question. By its author's account, seed 83006870 is such a case | In part. No node can know of a loss after its last call, but this one could have |
| `published-rounds-outlive-two-bad-disks...`, `voters-with-disks-from-before-a-node-was-removed...` | That the cluster comes back with no operator | Yes, since bug 7's fix. They demand the wait, name no node as gone, and still want every round. Not run |
| Bug 530's test, since commit 11346fb0 | That the round with the late update gets scores. It now wants the late bank to end without them | No. The behaviour changed, and that assertion is now an expected failure. This form was not run |
| `TestTwoOfFourGoOnIfTheOthersWereLostOneAfterTheOther` | That two go on if only the survivor had lost the first | Yes, that was bug 13. It fails if no partner is taken, and the new test beside it fails under the old rule |

Both seeds of the simulation fail on the old oracle at 3f7b5c18, and pass on the new one. With a node changed to delete a result beside only two other copies, both oracles caught the same 5 of 120 seeds.

## The other tests

| test | verdict |
| --- | --- |
| The simulation's excuse for rot during a removal | Sound: the rot must be later than the call, and unread |
| `TestAWitnessThatLosesItsDiskBeforeTheNextConfirmsIsAskedAgain` | As strict. The old one fails on sound code, since it missed an earlier second question. The new one passes, and fails without the check of restarts. Five runs of each |
| `TestOneNodesWordDoesNotTakeALogAway` | As strict. It fails if one word is enough. Two voters now keep the log, and their own test fails without that |
| `TestTheWordThatNothingWasMissedIsNotTakenAgainstEvidence` | Stricter: one later entry is enough. The expected failure that was removed wanted the opposite, and its successor is at the cause |
| `TestAZeroNeedNotWaitForItsTurn` | Stricter. It fails without the plan for zeros |
| `TestARoundWithAFalseSumCanBeFetchedOnceAnotherHolderReturns` | As strict. It fails if the holder stays away, so the liar's true sums mend nothing |
| `a-restore-that-is-cut-short` | It fails without bug 584's fix. The old one was right and still passes. The new one allows 10 minutes in place of one, and repeats the command before the node is back |
| Bug 336's test | Stricter. It fails if the limit is doubled |
| Bug 390's and 450's tests | Stricter. They fail with a wait of 30 s and a delay of 26 s |
| Bug 326's test, and the case of a download with `liars=2` | Stricter, and as strict. Not run |

## The partner on four nodes

[The argument](../three-witnesses.md#four-nodes) holds for receipts and signatures, with the fault model's words on a lost node that comes back. Its test fails without the shared loss, and without the count of words.

**It did not hold for keys.** A node with a partner told a bank that two nodes were enough, and did not name the partner. Let A's link to C fail, and let the liar say that it has lost C too, and then play dead to A.
If A's link to B fails next, a bank took the key from A and the liar, though only A was out of reach. That happened in three runs of three in memory, and in none if the liar claimed no loss. No ledger was forged to make the key an old one.
Commit e3b7c6bd fixed it. The same three runs are now refused, and its test fails without it.

The guarantees claimed more in two other places, and now say less. Promise 1 and the limits wanted three witnesses where partners give two.
Point 5 had two of four go on even after one of them restarts. That is now given up under §F7, and is a cost of bug 13's fix.

## One more, from another reader

`TestANodeWithDamagedNotesSaysSoAndHealsOnceItHearsTheOthers` failed once. It read the metric 15 ms after the status had named the first of four damaged notes, and now waits for all four.
By reading, the test was wrong: a node neither joins nor signs before it has read them all. The new test is as strict. Neither version shows that the other three notes alone keep the node unready.
