# Six limits that no code removes

The known issues listed a dozen losses of the cluster side by side, whether or not they could be fixed. For each we asked whether a fix was left to try.
Where one was, it was built: [four voters](four-voters.md), [the third log's disk and the voter in the middle](third-log.md#applied-is-not-logged), and [bug 230](bugs/230-new-orders-on-an-old-chain.md).
The rest come down to six arguments, and each is now [one limit in the guarantees](../docs/guarantees.md#what-no-code-can-prevent). They are not fixed. Their tests stay, and those that show a loss are still expected to fail.

The first three have one form. There are two runs, in which the node that must decide has the same disk and gets the same messages. A promise says that the first must go on, so the second goes on too.
A model wrote these arguments, from the code and the bugs' files. [An earlier search of every run of one round](fault-model.md) found B and C too.

## A. A third disk cannot be waited for on three nodes

The consortium asked for a receipt from two replicas of three, and the fault model has rounds go on with one node of three dead. While it is dead there are only two disks. So the cluster must stop, or give receipts from those two.
Stopping would be safe, and is what five nodes do. On three it would make every restart of a node an outage, which is what three nodes were bought to avoid. `deal` therefore makes the founders agree to fewer than five.

| case | what was tried, and what is left | test |
| --- | --- | --- |
| [310](bugs/310-a-fetched-round-on-two-disks.md): only two nodes work, and both lose their disks | Five nodes or more now wait. Three, and the last two of four, cannot | `TestAReceiptFromTheOnlyTwoNodesThatWorkOutlivesTheirDisks` |
| [553](bugs/553-what-the-third-log-leaves.md) on three nodes: the third has just been cut off, has heard of a later write, and the other two lose their disks | The change of leader ends that state after about 3 s. Within those, `--missed-nothing` is refused, and the open round is given up | `TestTheWordThatNothingWasMissedIsNotTakenAgainstEvidence` |

For the last, take the third node just after it has heard of a write that its log lacks. In one run the other two lose their disks at once, and no bank has missed anything. In another it is then cut off altogether,
and the two mark it down, publish the round, and only then lose their disks. Only the operator's word that the node was in reach to the end could tell these apart, and the node's own disk shows that word to be false.
To take it anyway would let the second run publish a round twice.

We also weighed letting one of three voters read the ledger only from its own member, so that it never hears of more than its log has. That throws the same evidence away, and a node with a slow ledger would stop serving where it now turns to another member.

## B. Most voters forget together

Take any moment, and copy the disks of most voters. In one run the power fails then, and comes back. In another the cluster works on, those voters get the copies back, and every node that knows better is silent or has forgotten too.
From the restart on, the two runs are the same to every node that answers. The first must go on by itself, so the second does.
[The four things that it could wait for](old-disks-at-most-voters.md#what-no-rule-can-do) each break a promise, and none brings a receipt back.

| case | what the nodes have forgotten | why the fix that was left does not end it | test |
| --- | --- | --- | --- |
| [7](bugs/07-evidence-of-a-loss.md), and K80 | Receipts and rounds | A publication could wait for the third log, but not while that node is down, and all the disks can be copies. A quorum of more than half of the banks does end the second publication, since any two quorums share a bank | `TestTwoSilentlyOldDisksOfThreeAndAThirdThatIsBehind` |
| [183](bugs/183-a-voter-that-missed-an-override.md) | A recovery, in which they were falsely named as gone | Nothing can be written to the disk of a node that is gone. The kit that made the recovery refuses them, and no other party knows | `TestAMajorityThatWasNamedAsGoneDoesNotGoOnFromBeforeTheOverride` |
| [1](bugs/01-revoked-node-replaces-the-ledger.md) | A revocation, while the revoked node runs on | Banks could show revocations, but one that has not called since has none. A chain of hashes would not help while the revoked node has a vote in the stopped voter's log. Three other fixes were built, and failed | `TestOldDisksThatKnowOfNoNodeWithARevocationAnswerNothingFromTheThiefsLedger`, `TestALogWithNoSealYetDoesNotGiveWayToAForgedOne` |
| [523](bugs/523-an-existing-etcd-goes-back.md) | Whatever an existing etcd has forgotten | One old member is enough there, since etcd trusts its disk, and a client has no say in its votes. To keep the records on the nodes too is the built-in ledger | `TestAReceiptOutlivesAnExistingEtcdThatGoesBack` |
| [198](bugs/198-another-federations-ledger.md) | Which founding they are of, since a backup of commit 51b61273 does not say | See below | `TestATrialsOrdersAreNotPutBackIntoALedgerWithNoFounding` |

In 198, a disk with later orders turns up after the restore. In one run it is the lost cluster's, and its revocations must be put back, or an expelled bank is in again. In the other it is from a trial with copies of the same kits, and its orders bear the same signatures.
To draw a new founding at the restore would keep both out, and so one honest old disk would need an operator, against promise 10. The wait for an operator that had been proposed exists already:
such orders are put back only before `round resume`, no receipt is given until then, and `sealedsum log` shows them. Both points are by reading.

## C. A compromised node, with the other witnesses out of reach

Three nodes confirm a receipt, and one of them may be compromised. In one run the two honest ones are dead, and there was no receipt. In another they are cut off, and have it. The compromised node tells the others the same in both.
The first run is a lost site, and must go on. So the second publishes without the receipt ([13](bugs/13-invented-or-deleted-receipt.md)), or confirms one after the close ([14](bugs/14-receipt-after-the-close.md)). On three nodes two confirm, so one out of reach is enough.

The rest of [437](bugs/437-an-abandoned-round-is-shown.md) is the same case. A publication is in the logs of two honest voters of five, or one of three. If those are out of reach, or crashed before they noted it, the operator sees a round that never published, and must be able to abandon it.

A fourth witness would move the limit to three out of reach, but five nodes that have lost a site do not have four. Meters against floods were built, and failed.
The tests are `TestNoRoundPublishesWithoutAReceiptWhoseWitnessIsOutOfReach` and `TestNoLateReceiptIsConfirmedWhileTheVoucherIsOutOfReach`.

## D. Every honest copy is gone

Nothing is left to read. Each case takes three faults at the three nodes that hold one file.

| case | the three faults | test |
| --- | --- | --- |
| [16](bugs/16-revocation-voids-partial-sums.md) | Three corrupt copies of a sum whose pieces were deleted. Or a revoked signer, a lost replica, and corrupt pieces at the third | `TestASumWithOneSignerLeftAndNoPiecesWaitsForItsBanks`, which shows the wait for the banks |
| [15](bugs/15-result-lost-though-banks-could-mend-it.md) | A compromised node, and the loss of both honest copies of a manifest before any bank has fetched it | `TestBanksMendALostRoundWhoseVouchersAreDeletedToo` |
| [289](bugs/289-snapshots-with-too-few-copies.md) | Three lost copies of a snapshot, while no bank has its state | None, since there is nothing to do |

A fourth copy was proposed for 15. It would ask for one more fault, and not end the case. Five nodes must publish with two away, and the compromised node can mark two down, so it could choose the round that has only three.

## E. A restore knows only what it is given

Every node has lost its disk, so this is outside the fault model. What is left is the backup, the authority and the operators' kits.

| case | the two runs | what was left to try | test |
| --- | --- | --- | --- |
| [220](bugs/220-a-drained-name-comes-back.md): only banks know of a drain, and a round publishes before any of them calls | To the restore, it is a run with no drain. To the bank, it is one in which that node was stolen, and has forged the round with one other | A third replica could sign late, but in the test it is dead, and two must be enough. To forbid every old name in a restore would end the case, and with it the restore onto the nodes' own kits, which is the usual one | `TestEveryBankTakesTheRoundsOfARestoredCluster` |
| [225](bugs/225-a-newer-backup-after-a-resume.md): a backup is restored that has rounds which an earlier restore gave up | There are two histories, and no backup has both | It is now always refused, until the operator gives `--despite-lost-rounds`. To refuse even then could leave the only backup useless | `a-backup-with-rounds-that-were-given-up`, `TestAPlanThatNamesNoLatestRoundMayHaveGivenUpAny` |

## F. Six key holders must reveal nothing

Any way to read a round with six honest holders would be open to the six whom the threshold is meant to stop. So four lost disks end a round, and a holder that forgets counts as compromised, of which the model allows three.
With one liar and three away, only one of those three can mend the round ([526](bugs/526-a-false-sum-loses-a-round.md)). To wait for all ten before each publication would let one dead holder stop the rounds.
What is left is a bound, and not an argument of this kind: the others cannot keep shares without end. They keep them for the retention, up to the 256 rounds for which they keep pledges, and a full disk gives the open round priority.
The tests are `TestARoundWithAFalseSumCanBeMendedForAsLongAsItIsRetained` and `TestSharesStayForTheLongestRetentionThatANodeNames`.

## The migration

K6 is no fault of a running cluster. The migration from commit 3bbdef7 refuses to give up a receipt or a model unless it is told to, and [the compatibility page](../docs/compatibility.md#migrating-from-commit-3bbdef7) lists what it cannot carry over.
`TestAMigrationKeepsTheReceiptsOfTheOpenRound` and `TestAMigrationKeepsEveryAddedModel` are still expected to fail.
