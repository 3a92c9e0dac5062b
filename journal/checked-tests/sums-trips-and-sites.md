# Changed tests: covered pieces, gatherers, sites and the simulated operator

The Go tests, checks and workloads that changed from eede10e8 to 16dd7943 were read by somebody who wrote none of them. No older workload changed, and no older test file was dropped.

## Loosened, and now tightened

| what | how it was looser | now |
| --- | --- | --- |
| Old disks in `lab/fault/disk` | A snapshot linked the witness's note, which now changes in place. So an old disk could have the newest receipts | It is copied |
| Failing and late fsyncs there | They passed over the note's writes, which use `O_DSYNC` | They strike those too |
| `TestAModelThatFillsTheDisksLeavesRoomForAnothersRetainedResults` | It starts its dead node again, so nothing showed what is left of bug 184 | A second test leaves it dead, and is marked as a known bug |
| `lab/simulation/dead.go` | It took a node's own word for being in doubt | A fault must have struck one of that node's notes |

## The simulated operator

It is looser than before, since rounds now wait where [they once went on](../bugs/272-dead-nodes-still-count.md).

- To revoke the dead when fewer than three of five nodes work fits point 5 of the fault model. Seed 271000176 is such a case: two are lost, and a third reaches no peer. At 3c11234c it stalls without the operator, and passes with it.
- **To end a handicap excuses a stop that point 5 did not name.** Of three nodes, one is away, and another has a damaged note, or failed once to read it at its start. That one signs nothing until it has heard both others.
  Seed 280001105 stalls so at ff9b1bd3. The wait is right only if such a node is not counted as one that works.
- Every handicap counts as not working, even a slow disk, and the operator acts at the status's first advice. Both could hide a stop. In 750 seeds it had that advice twice, both times with a paused node, so they were left.

## As strict as before

| test | verdict |
| --- | --- |
| `TestANodeThatIsGivenAGroupSignsNoSumWithoutAConfirmedReceipt`, removed | Its successor has the same attack and a control, and denies the voucher, without which nothing publishes |
| `TestOneReportUsuallyCoversAllOfANodesResults`, `TestANodeVouchesOnlyForResultsThatItMadeFromTheRoundsOwnList` | The same assertions, on another node or in another order |
| `TestTheNoteKeepsNoReceiptsOfRoundsThatHavePublished`, `awaitSound` | They read the new format, with its additions |
| The other tests on small disks | They still fail unless the disks fill up. The third node is now dead or has no room, so none fills three working disks |
| The simulation's check of deletions | It allows just the new rule, also demands the deletion, and has three new planted bugs. A fourth was dropped for its time. `loseTwoDisks` aims better |
| The liars' `isCovered` | It asks for three reports that came after the receipt, and not that their sum includes the piece. The simulation checks that |
| The door's waits | The same limits, and two marks of known bugs are gone |
| `TestNoNodeInheritsAllOfAnothersPieces` | With four nodes and a zone lost, copies in two zones force the share to 2. It demands that |
| `groups_test.go` | The lost group may now hold votes, which is harder |
| `sizing_test.go`, `plan.txtar` | An error replaces a flag. The memory is now compared with a constant, and not with measured use |
| `TestRefusalsOfPlacesAndLimits`, and the limits on parameters | They follow what is now allowed |

The rest only add cases, or follow a changed signature. `TestDrainMovesOnlyWhatItMust` changed later. It wants a whole sum on three disks in place of a piece on one, which is as strict.

One test became looser without changing, and still is: `lab/liar/deletions_test.go` counts the files of pieces, and so cannot see a hole in one.

## The witness's log under power cuts

The simulated disk replaces that file whole, so it never tears a write. Once, it was made to write sector by sector in a random order, and to fail if a node was in doubt with no rot and no failed read.
In 750 seeds it wrote 24,363 sectors, 25 writes were cut short and 103 failed, and there was no violation. That disk is kept as [a patch](../trials/torn-sectors.patch), since it changes every seed's trace.
