# The tests that changed with the ledger's voters

An independent check read each old test beside its replacement, for bugs 2, 3, 4, 7, 8, 69 and 71.

## The old test was wrong, and the new one is as strict

Each of these wanted the ledger to go on where it must now wait. The new one keeps the faults, wants the wait, and then wants every write.

- `TestFourOfFiveGoOnWithoutAnOperator`, now `TestFourOfFiveWaitForTheFifth`. `TestFourOfFiveWaitIfADiskIsEmpty` changed only in the reason that it expects.
- `TestRestartOfAllWhileANodeIsMissing` and `TestPowerLossAfterWhichAVoterStaysDead`. Their override has no first round, so the receipts must survive it.
- `TestVotesMove`, which drains the lost node first. That an undrained one is waited for is in `TestRestartOfAllWhileANodeIsMissing`.
- The campaign's `four-of-five` and `four-with-an-old-disk`, now `late-voter`, which has the faults of the second. A node that is lost for good is drained.
- `TestANodeClearsItsOwnMarkOnlyOnceItIsFit`. The usual case has moved to `TestANodeClearsTheMarkOfANeighbourOnceThatIsFit`.
- The simulation's five planted bugs of the four-of-five rule went with that code. Its oracle of writes is stricter than it was.
- `TestOnlyOneOfFiveCanBeSpared` and `TestTermsRiseOneLeapAtATime` were deleted, which a later check has read. The second tested only the raising of terms, and that code is gone.
  Two cases of the first wanted voters to go on without one of them, which was bug 3. Its other eight wanted a wait while a voter is silent. Now any silent voter means a wait, by one line, which
  `TestCompare` and `TestTheVotersWaitWheneverAWriteMayBeElsewhere` check for three voters and for five, and a planted bug for four of five. Nothing was lost with them.

`TestOverride` and the campaign's restore only gained a check or a fault.

## Weaker, and made strict again

- **The simulation's power cut** had lost the case of two restarted voters beside two that keep running. It is back, and passes.
- **Its lost minority**, which is new, fell back on a lossy override whenever the lossless one did not act, and so could not fail. It may now do that only if some log has two voters.
- **`TestWritesGoOnWhileACutOffVoterLosesItsVote`** rightly measures no time, but set a variable in the product's code. It no longer does.

## Weaker, with a reason

`TestUpdatesSurviveTwoWipedDisks` and the campaign's `two-disks` take only the stores of three nodes, and whole disks of five. `TestReceiptsOutliveTwoDisksOnceTheSlackHasPassed` runs on five.
Three nodes that lose two whole disks must now wait, which `TestTwoEmptyDisksOfThreeDoNotPassForAWholeLedger` and `TestDisasters` check. No campaign plays that under load.

## Changed by this check

`TestRolledBackClusterIsRefused` needs a cluster that publishes a round twice, to show that banks refuse it. Its banks now stop that cluster, so the test rolls the nodes back again after each has.
It has all its assertions. Nobody else has checked this change.

## The simulation's runs

Two runs of 100 seeds failed only because no seed came to a rare event. CI plays 300 fixed seeds, which replay exactly, so that cannot fail now and then.
One long run ended at its time limit with no result. It was not repeated, and counts for nothing.
