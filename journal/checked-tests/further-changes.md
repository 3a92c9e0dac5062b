# Tests that the independent checks changed

The checks of the later mends changed some tests themselves. Somebody who wrote none of those changes compared each with its earlier form.
**This was by reading alone: no test was run.** No assertion was found weakened, but one limit is longer, and five tests reach other cases than before.

## Weaker, or narrower

| test | verdict |
| --- | --- |
| The operator of `lab/promises`, in `override_if_asked` | Telling every node is right, since an override now wants that. But **listening again is a longer limit**. The function calls itself, which starts its 120 s afresh, so a cluster has that much more time before the wait for a round begins. Nor is the repeating bounded: if the same advice comes back, the operator overrides again and again, where the check used to report a stall. It should keep its first deadline. This change had not been run. (It now keeps that deadline, which also bounds the repeating.) |
| The planted bug "a log with few voters excuses the other nodes" | The old form was overtaken, since a second rule now waits for the same nodes. The simulation shows only that taking out **both** is caught. Each alone rests on a table: `TestTheVotersWaitWheneverAWriteMayBeElsewhere` and `TestWhomANodeThatStartsBelieves` have cases for them. |
| The disaster "revoked node" in the voters' simulation | It gains two old disks, and an old one beside an empty one. Seeds, times and oracles are the same. Two empty disks are still drawn, but less often. |
| The liars' `dropReceipt` | A sixth choice beside five, so the seeds that forge the ledger now play other runs. No lie was removed, and no oracle loosened. |
| The kills in `killed_linux_test.go` | Stricter about refusals, and a waiting temporary file is seen again. But a kill just after a step, other than the last, is now made only with `SEALEDSUM_KILL_EVERYWHERE`. |
| `TestABankTellsTheHoldersWhichRoundItBelievesMasked` | The old form relied on a hole that [the eighth attack](../eighth-attack.md) closed. It wants the same headers, but reads them at staged nodes that hide the later result. `TestAMadeUpRoundDoesNotHideThatBanksTrainedFromDifferentResults` has the new refusal. |

## As strict, or stricter

| test | verdict |
| --- | --- |
| `TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger` | Overtaken by the mend, and stricter. It has the same four nodes and old disks, and wants the wait, no answer, and then the true round. |
| The two tests in `lab/fault` that need misled nodes | Overtaken: their old disks are no longer misled, and the test above keeps that case. They start with three nodes and add the fourth. The assertions are the same, and one more for a log that vanishes. What is still open has two known-bug tests. |
| The planted bug "any node is a witness" | The same patch of the same line, under a new name. |
| `TestWhomANodeThatStartsBelieves`, `TestMovesOnReports`, `TestOnlyACallThatIsLostIsGivenUp`, `TestEtcdConforms` | More cases, or a setup that moved into a function. Every old case is kept. |
| Package `patience` | Stricter. A starved test gets 1 minute where it got 3, and the first second of a stop now counts. |
| The slow claim in `httpapi`, and the oracle of the training loops | Stricter. Each demands one more thing. |
| `TestANodeThatAsksForPiecesHoldsNoSubmitUpForLong` | A harder liar, and the same minute. |
| The fixture `submit` in `aggregator` | It goes on after a duplicate, as the product does. No assertion changed. |
| `TestADealIsOnTheDiskBeforeItSaysSo` | It still counts only syncs that succeeded. |
| `TestBanksMendARoundWhoseRetirementWasForged` | No longer a known bug, with the same steps and limits. |
| `pass`, in `years_test.go` | The old one was wrong, since an abandoned round could count as one of its two. It now wants two published rounds, within the same limit. |
| "Share is not durable", in the simulation | Stricter. A refusal no longer spares the next answer. |
| The liars' plots | They have seeds of their own. The others gain a check of what banks send. |
| The two changed tests of a Flower server | One has another assertion. The other looks at the cells from 15,000, which is where the metrics now begin in a model of 16,000. |
| The second bank's protocol number | It follows the product's. |

`TestANodeWithAReadOnlyKitCatchesUpFromAnEmptyDisk` was read again, and [its verdict](disks-again.md) stands.

## A second reading

Another check read two of these again, and agrees.

- **`TestABankTellsTheHoldersWhichRoundItBelievesMasked` is as strict.** It still reads the header that the real client sent, wants the same two values, and fails if nothing is sent. Its added call only gives round 2 the update that the staged nodes now refuse. It was run, and passes.
- **`test_a_server_that_mixes_two_steps_shows_no_bank_the_size_of_anothers_test_set` is as strict**, by reading. It looks at all 14 cells of its one metric, and leaves out only the two of the question's hash. Like the old form, it would pass unnoticed if the cells moved.

## Harrowgate's overload, the operator's deadline, and the test of bug 120

A further independent check read these three at f08af12. It ran only the last.

### The demand for `overloaded`

**The old assertion was wrong as a test, but the run that failed it is not shown to be a false alarm.** §Q10 promises an answer when nodes are overloaded, and the case never made sure that they were.
A fifth of a fast machine can be enough, and then a sound cluster fails. But [the experiments](../promise-checks.md#why-harrowgate-never-said-overloaded) had a tenth of the failed run's load, and nobody knows what held up its 156 banks.
If they waited inside the nodes, before the queues, then the old assertion had found a bug. **The same run would now pass**, provided that no node had exited.

**The replacement is as strict about the refusal, and weaker in scale.**

| what | verdict |
| --- | --- |
| The 300-bank case | Its load, seed, times and other assertions are unchanged. Only their order differs. It has not been run since. |
| The refusal | Stricter in one way: the count must rise in the overloaded round, where one from the first round used to do. |
| The close, the stragglers, the sum, and no exit | The same assertions, by the same code. The stragglers' one fails, as [bug 120](../bugs/120-a-rush-holds-a-straggler-back.md), and was not eased. It comes last, so it hides no other. |
| The kind of overload | **Narrower.** No case now demands the refusal from nodes that lack processor time, or with 300 banks. |
| Memory under certain overload | **Weaker.** The limit is still 1,000 MB, but all 60 updates come to about 140 MB. A node that buffered every one would pass. The 300-bank case keeps the limit, but may overload nothing. |
| How a failure is reported | The new case names only §Q10, and is expected to fail. A wrong sum in it would be counted against §Q10 alone, so read its message. |

### The operator's deadline

**The change does what it says.** Listening again ends 120 s after the first start, and each repeat takes at least 15 s, so there are at most eight. No caller's limit changed.
It is still easier than before the operator listened again at all. The wait for a round then began straight after the first override, and can now begin up to 105 s later.
An override that has to be repeated is noted in the record, but this function does not fail for it.

### `TestARushAtASlowNodeDoesNotHoldBackAStragglerThatBeganFirst`

**No way was seen for it to fail CI by chance.** Its clock is simulated, so a slow or paused machine changes no duration in it, and every loop ends at the round's deadline.
The order of goroutines within one instant does vary, so this rests on runs and is no proof. It showed its symptom, and nothing else, 14,000 times of 14,000, with `GOMAXPROCS` from 1 to 16 on a busy machine.
Of those runs, 2,000 had `-race`. It also passed 10 times of 10 through `knownbug.Stands`, with `-race`.
The bug's file says that a link twice as fast makes the outcome a matter of chance, so repeat these runs after changing its numbers or the turns.

## Not checked

This is about the first reading. There was no time to run anything, so this does not show that the planted bugs are still caught, or that a changed test fails without its mend.
Wholly new tests, the test of [a link that freezes](freeze-again.md) and the regenerated release fixtures were not read.
