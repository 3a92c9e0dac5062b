# Changed tests: revocation and override

An independent check compared each test with its earlier form, by reading. It ran those that it changed.

## Made strict again

- `TestOperatorsCommandDoesNotCountARevokedNode` had been cut from 100 commands to 30 to save time. The old test was not wrong, so it has 100 again. It has no time limit of its own, and speed is not its subject.
- `TestAnOverrideKeepsWhatAVoterThatStartsLaterHolds` had tried a published round and a receipt, and kept only the round. It checks receipts again.

## The old test asserted what is now a fault

| Test | Verdict |
| --- | --- |
| `TestNodeCannotUndoAnOrderByDeletingIt` | It accepted a stop. Now the order must return, and hold at a node with an empty disk. Stricter. |
| `TestNodesThatMissAnOrderSayNothingOfKeysOrOrders` | The same assertions, after a stronger attack, since the old one is now repaired. As strict. |
| `TestOverrideLeadsToNoSecondSumOfARound` | It accepted a bank that was stuck for good. The two refusals that it no longer reaches are still tested, in `lab/liar` and `client/lies_test.go`. |
| The runbook's two scripts that lose an order and a round | They deleted `store/vouched`, which was bug 6. They follow the new steps, and end with a published round. The first no longer loses a node as well, which the second still does. |
| The runbook's plain override, and "removed" in `TestScripts` | One new flag, and one more step. As strict. |

## Rewritten from the reports of the bugs

| Test | Verdict |
| --- | --- |
| `TestAnOverrideThatWasNeverNeededDoesNothingLater` | The old one went on after a refusal, so it would now test nothing. The new one asserts the refusal, and that an accepted override is dropped. It has no cut link. |
| `TestAnOverrideThatMayLoseWritesGivesUpTheRoundsInDoubt`, `TestAnOverrideDoesNotPublishARoundASecondTime` | The old ones passed on any stop. The new ones demand `abandoned` and a further round. Stricter. |
| `TestARemovedNodeCannotReplaceTheLedger`, `TestRevokedNodeCannotReplaceTheLedger` | The thief now overrides while the others are down, and must have a running ledger, which is the stronger attack. A node still restarts beside it, with its own disk and a new one. |
| `TestARemovedNodeThatStartsAgainExitsAndAdvisesNoOverride`, `TestTheLastFounderCatchesUpWithAnEmptyDisk`, `TestRevokedNodeCannotLeadANodeThatRestartsAway`, `TestARevokedNodeCannotHarmTheLedgerWhenAnotherRestarts` | Limits of 20 to 60 s became the usual 3 minutes. That is looser, but each bug was a stop without end, and no promise names those times. The first and the last assert more than before. |
| `TestARestoreMaySkipAsManyRoundsAsItLikes` | 2^40 for 10^9, and more steps. Its 40 s also became 3 minutes, in which nothing can count that far. |

## Deleted

- `TestRoundsRetireAfterARestoreWithALargeFirstRound`: the test above does all that it did, with a larger number.
- `TestANodeRejoinsWhileRoundsGoOnAfterManyBanksWereEnrolled` raced a clock of two minutes with 10,000 orders. `TestANodeThatStartsCatchesUpWithALongChainOfOrders` has the same cause under a fake clock. CI no longer tries so long a chain on real processes.
