# Changed tests: stand-ins, and the close that is put off

[The jury](../stand-ins.md) replaced several mechanisms, and these tests pinned them. The new ones in `control/quiet_test.go` run every node's real loops, where the old ones ran one node among scripted answers.

| old | new | reason |
| --- | --- | --- |
| `TestACutBetweenTwoOfThreeSitesMarksNobody` | `TestOneSideOfACutSitsOutAndNobodyIsMarkedDown` | The watch of zones is gone. Nobody is marked down, as before |
| `TestTheThirdSiteMarksAnyNodeThatDiesBesideACut` | the second half of that test | The same. It tries each node of the two zones, as the old one did |
| `TestOneSideOfACutSitsOutARoundThatNoThirdZoneBridges` | the same test | `AvoidCut` is gone. One side now sits out whether or not a third zone bridges every shard, and it need not be the smaller |
| `TestANodeThatSatOutACutIsTheThirdDiskOnceAnotherDies` | `TestANodeOnProbationWorksAtOnceIfItIsNeeded`, and the outlook in `TestALongReplaceAfterHoldsOnlyWhileNothingWaitsForTheNode` | `Round.CutOff` is gone |
| the case "it was cut off" of `TestARetiredRoundMovesToANodeThatHadSatItOut` | none | A retired round's record has no such mark any more |
| `TestASiteIsMarkedDownAndUpInOneStepEach` | `TestASiteIsSetAsideMarkedDownAndTakenBackInOneStepEach` | It has three sizes of site |
| `TestASiteThatAnswersAgainIsShunnedUntilItIsFit` | `TestNodesThatAreAllMarkedClearTheirMarks` | Banks are warned of quiet nodes, and one that answers with a problem stays quiet |
| `TestANodeClearsItsOwnMarkOnlyOnceItIsFit` | the same test | The jury clears every mark |
| `TestANodeDoesNotClearItsOwnMarkWithThoseOfItsSite` | `TestNodesThatNobodyCanCallDoNotClearEachOthersMarks` | A jury now judges each node of the site. That test kept its name, and no longer uses `FindsFit` |
| `TestASilentNodeIsMarkedDownAfterALongReplaceAfter`, `TestALongReplaceAfterHoldsOnlyWhileNobodyWaits` | `TestALongReplaceAfterHoldsOnlyWhileNothingWaitsForTheNode` | With no spare, the mark now comes after 10 s whether or not a bank waits. With one, no bank waits |
| the case "a failing node" of `TestTimeThatTheClusterTakesDoesNotCountAgainstABank` | the case "a replica that fails" | An unfit neighbour is no longer time that every bank has lost. The close is checked with the same slack |
| the two times in `TestAFaultBuysNoTimeForABankThatWouldBeLateAnyway` | the same test | A fault now adds one piece's time, in place of 5 s that the test did not see |
| `awaits []` after one report, in the scenario `pending.txt` | `awaits [b c]` | A replica is now awaited once another has reported |
| `TestNodeWhoseDiskHangsIsReplacedAndComesBack` | the same test | It waits for the probation of 2 s before it opens the round in which the node must have a shard |
| `TestNodeWhoseFsyncFailsSignsNothing` | the same test | It killed a second replica, so that the piece needed the failing one, and a spare now replaces that. It sends the piece to the failing node three times, and wants no ack of that node's, and its word that it cannot write |

## The verdict

A model that wrote none of these changes has read them. **One is weaker in part, and the rest are as strict as before.**

- **`TestNodeWhoseFsyncFailsSignsNothing` no longer tries a copy.** The piece used to reach the failing node from another replica, and now comes from the bank. Since this verdict, it tries both ways.
- The new tests of the jury run every node's loops, and pin each step of the marks, which the scripted ones did not.
- The cut is now played only on nine nodes, where the rule's old test had five. On five, in one run by hand, one side sat out and nobody was marked down. A node of either side that then died was marked.
- The changed times in `putoff_test.go` follow the new rule, and are still exact.

The table leaves out §N33 of the promises. Trials may now mark a whole zone as slow while three other nodes work, where they could mark only a third of the nodes. That is the mend of the slow site.
