# A verdict on each failure that was known at commit 5a25a4ca

A model read the documents, the journal and the tests of that commit, and listed 191 ways in which it fails. Eight stood in the list twice, and are here once.
A number is that of a bug, and a letter names one case of it. What had no number begins with K.
The order is the list's: losses, wrong answers, security, stalls, other promises, what was called outside the fault model, weakened tests, and leads.

A row is fixed, with its test, or no bug, with the reason, or open. An open one says what was tried, names its expected failure, and is in [the known issues](../docs/known-issues.md).
"No time" means that no fix was begun or finished. "Not tried" means that one is known, and was turned down for what it would cost, which is no proof that the bug must stay ([a second reading](checked-tests/four-witnesses-and-proofs.md#the-proofs)).

| id | what it is | verdict |
| --- | --- | --- |
| [285a](bugs/285-slow-sums-leave-two-copies.md) | Under a sudden load, two lost disks take an update | Fixed ([309](bugs/309-a-sudden-load-after-a-receipt.md)): `TestSlackHoldsWhileNodesBecomeSaturated` |
| [285b](bugs/285-slow-sums-leave-two-copies.md) | Banks stop waiting for sums that are a minute late | Fixed ([307](bugs/307-a-receipt-before-the-third-disk.md)): `TestTwoDisksThatAreLostAsSubmitReturnsTakeNothing` |
| [285c](bugs/285-slow-sums-leave-two-copies.md) | A large round's third copy is late, and no bank waits | Fixed ([308](bugs/308-a-late-third-copy-in-a-large-round.md)): `TestSlackHoldsThoughALinkOrADiskHasJustSlowed` |
| [285d](bugs/285-slow-sums-leave-two-copies.md) | No bank waits if a replica is down, draining or slow | Partly fixed ([307](bugs/307-a-receipt-before-the-third-disk.md)): `TestTwoDisksThatAreLostAsSubmitReturnsTakeNothing`. Open while only two nodes work ([310](bugs/310-a-fetched-round-on-two-disks.md)). To wait for a third would fix it, and was not tried, since one dead node of three would then stop the rounds. Expected to fail: `TestAReceiptFromTheOnlyTwoNodesThatWorkOutlivesTheirDisks`. It has since become [a limit](limits.md#a-a-third-disk-cannot-be-waited-for-on-three-nodes) |
| K1 | A published result is on only two disks | Partly fixed ([310](bugs/310-a-fetched-round-on-two-disks.md)): `TestTwoDisksThatAreLostAsFetchReturnsTakeNothing`. Open while only two nodes work, and not tried, as 285d. Expected to fail: `TestAReceiptFromTheOnlyTwoNodesThatWorkOutlivesTheirDisks`. It has since become [a limit](limits.md#a-a-third-disk-cannot-be-waited-for-on-three-nodes) |
| K2 | Two voters lose their disks, and the override gives up the open round | Fixed ([311](bugs/311-a-pause-leaves-three-votes.md)): `TestTwoDisksMayBeLostWhileTwoOtherNodesOfFiveAreDead`. On three nodes it takes [an operator's word](third-log.md): `TestTwoLostDisksOfThreeCostNoRoundThatTheThirdHasWhole`. Four nodes [all vote](four-voters.md): `TestTheFourthNodeHasALogOfAllThatItHasNoted`. A third voter that does not follow the ledger is no longer passed over ([614](bugs/614-a-receipt-is-signed-without-a-stuck-log.md)): `TestNoReceiptIsSignedThatTheLogOfAWorkingVoterLacks` |
| [44](bugs/44-expelled-key.md) | A revocation and a new key abandon the open round | Fixed where no bank is known to hold the key: `an-expulsion-keeps-receipts.txtar`. The rest is no bug: the round cannot go on without showing updates to the revoked bank, promise 2 lets it not publish, and its banks are told |
| [177](bugs/177-the-second-of-two-voters.md) | One of two voters loses its disk, which costs the open round | Fixed: `TestOneOfTwoVotersGoesOnWhenTheOtherHasLostItsDisk`, `TestTheFirstVoterGoesOnIfTheSecondLosesItsDiskAtOnce` |
| [16](bugs/16-revocation-voids-partial-sums.md) | A sum has one signer left, and its pieces are gone | No bug: two disks are gone and the third is corrupt, so no code has the bytes. The round waits for the banks to send them again: `TestASumWithOneSignerLeftAndNoPiecesWaitsForItsBanks` |
| K3 | Every copy of a sum is lost after its pieces were deleted | Fixed for deleted reports ([504](bugs/504-deleted-reports-lose-a-sum.md)): `TestSumsOutliveTheirDeletedReportsAndARestart`. Three corrupt disks are no bug, since no copy is left |
| K4 | A piece is corrupted on both disks before its receipt | Fixed by [the wait for three disks](three-disks.md): the third gets the piece only from a sound copy, and until then the bank has no receipt and sends it again (`TestABankThatWaitsSendsLostPiecesAgain`). While only two nodes work, it is 285d |
| K97 | Every copy of the snapshot is lost, and no bank has its state | No bug: nothing is left to make it from, unless a backup has it |
| K5 | Four of ten key holders lose their disks, or one gives a false sum | Partly fixed ([526](bugs/526-a-false-sum-loses-a-round.md)): `TestARoundWithAFalseSumCanBeFetchedOnceAnotherHolderReturns`. Four lost disks are no bug, since six shares must reveal nothing. Holders now keep such a round's shares while it is retained: `TestARoundWithAFalseSumCanBeMendedForAsLongAsItIsRetained` |
| [224](bugs/224-two-processes-on-one-data-folder.md) | Two processes share a data folder whose locks do not work | Fixed: `TestVotersConfirmNothingOnceOtherProcessesHaveOpenedTheirFolders`, `TestADataFolderIsRefusedWhileItsSignIsTouched` |
| [143](bugs/143-older-program-overwrites-the-head.md) | A private head is overwritten by a second machine, or by a worse one | Fixed: `test_where_each_machine_has_its_own_locks_a_paused_program_overwrites_no_head`. Saving a head that training made worse is no bug |
| K6 | A migration from 3bbdef7 gives up the open round | Partly fixed: it refuses unless told to (`TestAMigrationGivesUpNoReceiptUnasked`), and loses no later order ([478](bugs/478-a-migration-drops-orders.md)). Open for the receipts, whose signatures name hashes that change, and for some added models: no time. Expected to fail: `TestAMigrationKeepsTheReceiptsOfTheOpenRound`, `TestAMigrationKeepsEveryAddedModel`. It has since become [a limit](limits.md#the-migration) |
| K7 | One node shows an abandoned round as published | Fixed ([437](bugs/437-an-abandoned-round-is-shown.md)): `TestARoundThatWasFetchedIsNotCalledAbandonedIfTheForgerFilesTheOrder`. It is a limit if every honest node that saw the round publish is out of reach |
| K8 | One node names an old round as the latest | Fixed ([438](bugs/438-an-old-round-as-the-latest.md)): `TestOneNodeCannotPassOffAnOlderRoundAsTheLatest`, `TestOneNodeCannotSetBackTheLatestRoundInABanksStatus` |
| [237](bugs/237-stale-without-after.md) | An update that names no base may be stale | Fixed: `named-base.txtar` |
| [248](bugs/248-unrelated-initial-models.md) | Unrelated initial models are averaged | Fixed for a pinned start and for small random values. Open for a model that is founded on zeros, on large values or on very few. Expected to fail: `test_unrelated_models_are_refused_though_the_founders_file_has_zeros` |
| [286](bugs/286-a-trained-tensor-named-like-a-statistic.md) | Trained statistics are never averaged by the command | Fixed: founding stops until its guess is confirmed |
| [273](bugs/273-a-trained-mask-is-never-averaged.md) | A trained tensor that looks constant is never averaged | Fixed: founding stops until its guess is confirmed |
| [300](bugs/300-ties-in-a-model-of-differences.md) | Two tensors that begin equal stay tied | Fixed: `TestAPairThatIsTrainedApartIsNotTiedByTheOuterOptimizer`, `test_what_a_name_suggests_holds_only_while_the_weights_bear_it_out` |
| K9 | Small moves are dropped with `half_error` | Fixed ([325](bugs/325-small-moves-are-dropped.md)), at twice the bytes for a model with zeros: `TestSmallMovesCountBesideValuesThatNobodyMoves`, `TestAZeroNeedNotWaitForItsTurn` |
| [301](bugs/301-a-log-variance-stays-at-zero.md) | A tensor with `var` in its name never leaves zero | Fixed ([326](bugs/326-a-tensor-named-like-a-variance.md)): `TestNoStepBelowZeroIsUndoneInSilence` |
| K98 | A constant in a model file takes noise in every round | No bug: each round is within the tolerance, and only the training loops and differences promise exact constants ([the options](what-a-file-cannot-say.md)) |
| [202](bugs/202-a-transposed-tie.md) | A private view overwrites the average in Flower or FLARE | Fixed, but for the cases that [its file](bugs/202-a-transposed-tie.md#tensors-that-move-as-one) lists: `test_a_hidden_slice_of_zeros_is_refused` |
| [260](bugs/260-outdated-local-tensors.md) | An old state folder gives outdated local tensors | Fixed: `test_a_round_that_the_bank_missed_has_the_local_tensors_of_its_last_update_or_none` |
| [225](bugs/225-a-newer-backup-after-a-resume.md) | A newer backup after a resume gives two histories | Fixed: banks take the round back (`a-round-that-another-operator-gave-up.txtar`). The price is [a weaker promise](weakened-promises.md), since a restore is no longer final |
| [220](bugs/220-a-drained-name-comes-back.md) | A restore brings back a drained name, and banks refuse true rounds | Partly fixed, where the resuming kit or the authority knows of the drain: `a-name-that-was-drained-after-the-backup.txtar`. Otherwise banks show the signed order: `a-bank-shows-a-drain-that-the-restore-lost.txtar`. A round that has published before that stays refused, which no code can help. Expected to fail: `TestEveryBankTakesTheRoundsOfARestoredCluster` |
| K10 | A bank trains on with an untrained head, or other frozen weights | Fixed ([377](bugs/377-a-bank-with-receipts-is-taken-for-new.md)): `test_a_bank_with_a_receipt_is_not_new_even_if_no_published_round_has_it`. A new release of the frozen model is no bug ([why](what-a-file-cannot-say.md#why-four-of-them-stay)) |
| [253](bugs/253-a-backbone-that-is-not-marked-frozen.md) | An old checkpoint brings back an old pretrained model | Fixed: `test_a_checkpoint_without_marks_puts_no_old_model_back` |
| [228](bugs/228-small-moves-never-add-up.md) | A bank that misses a round loses tiny steps | Fixed: `test_small_moves_outlast_a_restart_and_a_round_that_their_bank_misses` |
| [199](bugs/199-long-whole-numbers.md) | Whole numbers above 2^53 are rounded beside floats | Fixed ([379](bugs/379-a-missing-category-is-counted.md)): `test_long_whole_numbers_stay_exact_beside_floats` |
| K11 | The status blames an honest node | Fixed for an invented receipt ([7](bugs/07-evidence-of-a-loss.md#the-signer-of-an-invented-receipt)): `TestANodeNamesTheSignerOfAReceiptThatItStopsFor`. Fixed for the false alarm of [230](bugs/230-new-orders-on-an-old-chain.md): `TestARevocationAtANodeWithOldOrdersRaisesNoFalseAlarm` |
| [55](bugs/55-absence-shows-a-step.md) | A bank that misses a round shows its step | No bug in the code: it follows from the consortium's design, an exact average with a quorum below all. Expected to fail: `test_one_operator_cannot_show_a_banks_step_by_suspending_it_for_a_round` |
| K12 | A bank and a node read every upload | No bug: the consortium's design has one shared key. Key holders prevent it |
| [47](bugs/47-chosen-base.md) | Whoever chooses the base sees a step | No bug in the code: it is so in all secure aggregation. Expected to fail: `TestKeyHoldersHideAStepWhateverModelAllBanksTrainFrom` |
| K13 | One bank spoils every round that it is in | No bug: nodes cannot check what is encrypted |
| K14 | Two nodes forge any result | No bug: two signatures make a result, and promise 12 is about one node |
| K15 | A node backdates a round, and signs with an expired key | Partly fixed ([521](bugs/521-a-backdated-round.md)): `TestABackdatedRoundRevivesNoExpiredKeyOfABank`. Open for an operator's key, and for a signer that has seen no close. Both have a fix that was not tried: no time. Expected to fail: `TestABackdatedOrderRevivesNoExpiredKeyOfAnOperator` |
| K16 | One node puts an order off | Fixed ([439](bugs/439-an-order-is-put-off.md)): `TestOneNodeCannotPutAnOrderOff`, `TestAForgedRestoreCannotPutAnOrderOff`, `TestAForgedHeadNeitherPreventsNorPutsOffARevocation` |
| K17 | A node and an operator stage a restore | [Partly fixed](staged-restores.md): `TestALiarCannotHaveARoundOfTheBackupDeclaredLost`. Open without a plan: no time. `TestALiarCannotHaveARoundDeclaredLostInARecovery` is expected to fail |
| [252](bugs/252-a-bank-that-came-and-went-after-the-backup.md) | A restore lets in a bank that was enrolled and expelled since the backup | Fixed ([350](bugs/350-an-expelled-bank-returns.md)): `lost-orders.txtar` |
| [234](bugs/234-a-restore-lets-an-expelled-bank-back-in.md) | A restore lets a revoked member back in | Partly fixed: `what-only-another-kit-knows.txtar`. Open while no kit in use knows of the revocation. To have banks keep the revocations was not tried. Expected to fail: `TestARestoreKeepsOutABankThatOnlyALostKitRevoked` |
| [218](bugs/218-a-renewal-for-an-expelled-bank.md) | A restored authority seals the new key to an expelled bank | Partly fixed, for a restore: `TestAnOldAuthorityConfirmsNoKeyThatTheOperatorHasSeenReplaced`. Open for a rotation or a renewal: fresh orders before each were not tried. Expected to fail: `TestAnOldAuthoritySealsNoKeyToABankThatWasStruckOff` |
| K18 | One node spoils a backup | Fixed ([441](bugs/441-a-forged-head-hides-rounds-from-a-backup.md)): `TestAForgedHeadHidesNoRoundFromABackup`, `TestAForgedRecordSpoilsNoBackup`, `TestAForgedRestoreHidesNoRoundFromABackup` |
| K19 | One node makes a revocation skip a model | Fixed ([440](bugs/440-a-revocation-skips-a-model.md)): `TestOneNodeCannotMakeARevocationSkipAModel` |
| K20 | With a lag and a lost state folder, one base enters two sums | Fixed ([527](bugs/527-a-lag-and-a-lost-state.md)): `TestABankWithoutItsStateSendsNoSecondUpdateFromOneBase` |
| K22 | Different `Statistics` calls in one round expose a bank | [Fixed](what-a-file-cannot-say.md#what-was-built-in-the-end) with honest nodes: `TestNodesGiveNoBankTheTotalsOfDifferentQuestions`. Open with a compromised one. Expected to fail: `TestKeyHoldersUnmaskNoTotalsOfDifferentQuestions` |
| K21 | A slip after a restore with key holders exposes a bank | Fixed ([47](bugs/47-chosen-base.md)): `TestNoTrainedUpdateJoinsBanksWithDifferentHistories`. A trained update with `--no-base` is no bug, since the bank then states what is false |
| K23 | A flood of handshakes puts a witness out of reach | Open: [meters were tried](bugs/13-invented-or-deleted-receipt.md#floods), and failed. [A wait would fix it](what-one-liar-can-still-do.md#the-waits-that-were-not-chosen), and let one dead node stop three. Expected to fail, with a silent node in place of a flood: `TestNoRoundPublishesWithoutAReceiptWhoseWitnessIsOutOfReach` |
| K24 | The screen shows holders a norm and projections | The norm and the projections are no bug, since they are what the screen checks. Open for two holders that frame a bank: no time. Expected to fail: `TestTwoHoldersCannotFrameABank` |
| K25 | Nodes keep a bank on replaced key holders | Open: [a fix lost receipts, and was undone](bugs/114-kept-from-the-holders.md#a-fix-that-was-undone). `TestNodesCannotKeepABankOnTheKeyHoldersThatItHasReplaced` is expected to fail. A consent that names a last round was not tried: no time |
| [101](bugs/101-read-only-kit-loses-its-renewal.md) | A lost machine fetches its renewed certificate | Open: to wait for an operator's word was not tried, since a node with an empty disk would no longer catch up. Expected to fail: `TestTheKeyOfALostMachineFetchesNoRenewal` |
| K26 | Low-bit downloads show nodes one bit of each average | Fixed as bug 623, by whole downloads: `TestTheSizeOfADownloadSaysNothingOfTheAverage` |
| [145](bugs/145-noise-changes-between-batches.md) | An old privacy budget undercounts | Fixed for restored files: `test_an_old_copy_of_the_whole_state_folder_refunds_nothing`. Open for a program that trains on other rows than it drew |
| K27 | `standard` has no proof of IND-CPA-D security | Open: no time. It needs a proof and an outside review, so no test can show it |
| K28 | A large round stalls after disks have healed | Fixed ([425](bugs/425-healed-reads-wait-for-deleted-pieces.md)): `TestAReplicaWhoseReadsHaveHealedWaitsForNoPieceThatIsInItsSum` |
| K29 | A drain, a lost node, a corrupt note and an old disk stall a round | Open: no time. The wait is safe, since [only one node that had heard the drained one was left](seeds-before-the-release.md#every-failure), but the fault model does not state it. Expected to fail: `TestARoundGoesOnThoughOnlyOneNodeRemembersADrainedOne` |
| K30 | A new node once ended without a word | Open: no time. No test can show it, since it was seen once, and left no log |
| K31 | With quick rounds, no disk is ever called safe to remove | Open: no time. No test can show it, since it was seen once, and its cause is unknown |
| K32 | The test of the guides failed once, and its output was lost | Open: no time. No test can show it, since nobody knows which step failed |
| [3](bugs/03-four-of-five.md) | After a power cut, four of five nodes wait for the fifth | No bug: a safe wait that the fault model states, since the four disks may be old |
| [229](bugs/229-two-revocations-back-to-back.md) | Two voters are revoked by serial number, and the ledger stops | Fixed ([430](bugs/430-two-revocations-by-serial-number.md)): `TestAnySerialNumberMayBeAVoters` |
| [213](bugs/213-a-database-that-is-cut-short.md) | A voter's database fails a read, and the node crashes or hangs | Open. Go cannot survive a fault in one of etcd's goroutines, and a fork of etcd was not tried. Expected to fail: `TestAVoterOutlivesADatabaseThatIsCutShort` |
| K99 | A corrupt page crashes a running voter | Open, and not tried, as [213](bugs/213-a-database-that-is-cut-short.md). It has no test of its own. Expected to fail: `TestAVoterOutlivesADatabaseThatIsCutShort` |
| K100 | A node exits if its clock is past its certificate's end | Fixed ([502](bugs/502-a-node-exits-for-a-passing-fault.md)): `TestANodeThatStartsBeyondItsCertificatesEndComesUpOnceThatIsMended` |
| K101 | A disk that hangs only for reads is never marked down | Fixed ([503](bugs/503-a-disk-hangs-for-one-file.md)): `TestADiskThatHangsForOneFileIsUnfitUntilThatEnds` |
| K33 | A revocation beside a silent node makes the round wait | No bug: [a safe wait](departures.md#the-wait-that-stays) that the fault model states |
| [272a](bugs/272-dead-nodes-still-count.md) | A damaged note and an absent node stop three nodes | No bug: a safe wait that the fault model states |
| [146](bugs/146-uploads-used-up.md) | Eight failed uploads bar a bank from a screened round | Fixed: `TestWithAScreenUnsavedSharesDoNotUseUpABanksUploads` |
| [251](bugs/251-a-split-makes-voters-give-up-their-cluster.md) | A voter restarts in a split, and the ledger waits for all | No bug: a safe wait that the fault model states, and the price of [bug 192](bugs/192-two-processes-with-one-vote.md) |
| K34 | A member that is cut off from Raft holds up a cold start | Fixed ([540](bugs/540-a-member-asks-only-replaced-voters.md)): `TestAMemberLeavesForVotersThatItsOwnLogDoesNotName` |
| K35 | Five seeds with drains beside lost nodes stalled | Open: no time to confirm the fixes that are thought to have ended it. No test can show it, since the seeds no longer replay |
| K36 | The ledger barely advances if an fsync takes a second | Open: no time. With every fsync held for 1 s, one write failed and the next took 13 s, and then each 2 s. At 2 s and at 4 s, none succeeded in 40 s. Expected to fail: `TestTheLedgerTakesWritesWhileEveryFsyncTakesSeconds` |
| K37 | A node exits when it cannot write its ledger | Fixed ([502](bugs/502-a-node-exits-for-a-passing-fault.md)): `TestANodeThatCouldNotWriteItsLedgerForAWhileComesBackByItself` |
| [193](bugs/193-a-superseded-node-says-it-is-ready.md) | Two processes of one node void each other's acks | Open: no time. `TestAStrayProcessStopsTakingTheNodesName` is expected to fail |
| K38 | A forged head stops the rounds even after the revocation | No bug: the fault model lets a compromised node stop the service |
| K39 | A receipt that was never filed stops a round | No bug, for the reason of K38 |
| [176](bugs/176-a-lost-manifest-stops-holders.md) | A lost last manifest stops a federation with key holders | Open, and not tried: it takes the loss of every copy, and a bank must not sign for a result that it has not checked. `TestRoundsWithKeyHoldersGoOnFromAManifestThatNobodyHas` is expected to fail |
| [184](bugs/184-room-that-is-kept-stops-a-small-model.md) | One model fills the disks, and the others are refused | Open while the replica stays down, on disks that are too small for both models. One attempt changed nothing. They go on by themselves once it is back. Expected to fail: `TestAModelThatFillsTheDisksLeavesThatRoomWhileANodeStaysDead` |
| [110](bugs/110-planned-disks-fill-in-slow-rounds.md) | A replica that never says what it holds lets pieces fill the disks | Fixed ([420](bugs/420-a-cut-keeps-retired-pieces.md)): `TestARetiredRoundsPiecesGoThoughAReplicaIsBeyondACut` |
| K40 | With no third replica, pieces stay for the whole round | No bug: a sum with two signers is void once either is revoked, so its pieces must stay. `plan` allows for them, and smaller disks go on once a third node is back (`TestARoundThatHasFilledTwoDisksGoesOnOnceTheThirdNodeIsBack`) |
| [160](bugs/160-a-newcomer-cannot-start.md) | A bank that joins after a new key cannot get the base | Fixed for FedAdam: `test_a_newcomer_can_be_handed_the_base_of_fedadam`. The rest is no bug, since a new key is meant to keep earlier rounds from a newcomer, and people must decide to hand the base over |
| [47b](bugs/47-chosen-base.md) | After a restore with key holders, banks are at different rounds | No bug: a sum over different bases could expose a bank, so the round waits |
| [235](bugs/235-a-resume-beside-a-running-cluster.md) | A real restore that was meant as a rehearsal stops the true cluster | Open, and not tried: the true cluster cannot tell that bank's result from one that it has lost, so it must stop. `restore --rehearse` is safe. `TestARoundOfARehearsalDoesNotStopTheTrueCluster` is expected to fail |
| [293](bugs/293-a-lost-model-is-added-again.md) | A lost model's name is added again | Partly fixed: `what-only-another-kit-knows.txtar`. Open if only banks know of the model: no time. Expected to fail: `TestAModelThatOnlyALostKitSawIsNotAddedAgain` |
| [139](bugs/139-a-bank-names-a-lost-result.md) | A bank lies about its base after a restore, and stops the round | Open. The first receipt could wait until a quorum has named one history. That was not tried, since it [stalls a program that submits in turn](bugs/139-a-bank-names-a-lost-result.md#why-no-fix-keeps-the-other-promises). Expected to fail: `TestABankThatNamesAnotherHistoryStopsNoRound` |
| [185](bugs/185-stricter-terms-hide-the-base.md) | Stricter terms hide the base from a bank | No bug: only the bank may consent to a weaker latest round. Earlier ones no longer stand in its way ([330](bugs/330-stricter-terms-block-the-replay.md)) |
| [135b](bugs/135-deleted-order-goes-unnoticed.md) | A disk from a repeated restore makes nodes wait | Open, and a safe wait. [Two runs look the same](what-one-liar-can-still-do.md). A signed name for each restore was not tried: no time. `TestAnOrderFromARestoreThatWasMadeAgainStopsNoOtherNode` is expected to fail |
| [205](bugs/205-a-full-stop-and-a-lost-renewal.md) | Two nodes that have lost their renewals wait for each other | Fixed with [502](bugs/502-a-node-exits-for-a-passing-fault.md), since such a node now keeps asking: `TestNodesThatLostTheirRenewalsComeBackAfterAFullStop` |
| [117](bugs/117-waiting-for-a-removed-node.md) | Old or empty disks wait for a drained node | Open, and not tried. The wait is safe: the same reports fit a run in which that node has the last writes (`TestOldDisksMustHearANodeThatWasOnlyDrained`). `TestOldDisksDoNotWaitForADeadNodeThatWasDrained` is expected to fail |
| [45b](bugs/45-old-key-after-a-restore.md) | With an existing etcd, a restart beside a dead node stops uploads | No bug: a safe wait, which is among the promises that were given up. The alternative names an expelled bank's key |
| [88](bugs/88-full-ledger.md) | With one of three nodes down, unretired rounds fill the ledger | Fixed, since the oldest then retire on two disks: `TestARoundRetiresOnTwoDisksOnlyIfNoThirdNodeWorksAndTheLedgerWouldFill` |
| [121](bugs/121-previous-log-fills-the-disk.md) | Logs that were set aside fill a voter's disk | No bug: such a log may be the only copy of confirmed writes, and no node can tell, so only an operator deletes it |
| [190](bugs/190-one-site-ends-a-flare-job.md) | A silent site holds up Flower or FLARE for an hour | Fixed: `test_a_site_that_falls_silent_after_its_answer_holds_up_no_averages`, `test_a_wait_for_another_programs_save_says_so` |
| [22](bugs/22-old-authority.md) | Only banks have the newest key after a restore | Open if only banks know of the key, and not tried, since they cannot tell which is newer. If the operator's kit saw it, the authority now refuses before the restore ([218](bugs/218-a-renewal-for-an-expelled-bank.md)). `TestEveryBankTakesTheRoundsOfARestoredCluster` is expected to fail |
| [99](bugs/99-banks-programs-after-a-restore.md) | A restore with moved nodes, old kits or as root strands programs | Fixed: `TestARunningBankFindsTheNodesThatItsKitHasGained` |
| [210](bugs/210-waiting-for-signatures-that-no-node-has.md) | A round without signatures holds up drains and backups | Open. A fix lost signatures, and was undone. These waits follow the loss of every copy of a file, and keep a drain from taking what may be the last. `TestADeadNodeIsDrainedWhileARoundLacksSignatures` is expected to fail |
| K41 | Punctual banks are left out under load | Fixed ([423](bugs/423-saturated-nodes-leave-banks-out.md)): `TestTimeThatTheClusterTakesDoesNotCountAgainstABank` |
| [277a](bugs/277-a-forged-deadline.md) | A node opens a round early, and punctual banks are refused | Fixed ([277](bugs/277-a-forged-deadline.md)): `TestARoundThatOpensBeforeItsCadenceClosesNoSooner`, `TestANodeThatMissedBothOpeningsClosesNoRoundEarly` |
| [305](bugs/305-a-repeated-recover-names-a-sound-node.md) | A repeated `recover` advises `--gone` for a sound node | Fixed: `a-power-cut-with-one-dead-node.txtar` |
| [200](bugs/200-a-burst-starves-the-ledger.md) | A rush of banks gets fewer receipts than a queue | Partly fixed, for two kinds of wasted work: `TestABankSparesNodesThatHaveBeenTooSlowForAMinute`. Open for §Q11's 85%, which after that attempt held in one run of three. It has no test, since it does not fail every time |
| K42 | A starved leader or a slow group delays receipts | No bug: a missed speed target |
| K43 | A site that leaves or returns delays receipts | No bug: a missed speed target |
| K44 | Receipts are slow on separate machines | No bug: a missed speed target |
| K45 | Saturated nodes are slow to publish | No bug: a missed speed target |
| [115](bugs/115-a-link-that-freezes.md) | A frozen link makes a bank send its pieces again | Open, for a node that is short of memory: no time. `TestAPieceOutlastsAShortFreezeWhileMemoryIsShort` is expected to fail |
| K46 | A short outage counts towards the deadline | Fixed ([424](bugs/424-a-short-outage-leaves-banks-out.md)): `TestTimeThatTheClusterTakesDoesNotCountAgainstABank` |
| K47 | Receipts stop until a dead node is marked down | No bug: a wait that ends by itself |
| K48 | Some models that used to run are refused | No bug: each refusal prevents a wrong model |
| [303](bugs/303-a-checkpoint-lacks-trained-tensors.md) | A checkpoint that lacks a trained tensor costs the steps since the last round | No bug: those steps were never saved |
| [173](bugs/173-five-smaller-faults.md) | A backup succeeds with holes | Fixed ([338](bugs/338-a-backup-lacks-the-model.md)): `TestBackupSavesWhatIsLeftWhenOneResultIsLost` |
| K49 | A disk is called safe to remove though corruption was missed | Fixed ([473](bugs/473-a-corrupt-header-is-not-seen.md)): `TestARecordThatWasReadBackOutlivesARestart`. Without `--reread`, the command calls no disk safe |
| [77](bugs/77-two-replicas-in-a-zone.md) | Two replicas share a zone | Fixed: `TestNoZoneHasBothOfAPiecesFirstCopies`. Two copies in one zone are no bug, since an update outlives any two disks |
| K50 | A deleted note looks like one that was never written | No bug beyond an old disk. A node cannot tell that either, so [every start collects](departures.md#a-node-that-starts) what the others have witnessed |
| K51 | A mistyped first round can be confirmed twice | Fixed: the authority keeps the higher number. `TestTheAuthorityGivesARoundToOneRestoreOnly` |
| K102 | The list of nodes ignores an order that was put back | Fixed ([479](bugs/479-a-drain-that-was-called-off.md)): `TestTheListOfNodesFollowsAnOrderThatIsPutBack` |
| K52 | A restore leaves out a silent node without saying so | Fixed: the plan names it. `lost-orders.txtar` |
| K53 | A slow refusal after a restore, a slow proxy, and an upload that starts again | Fixed ([475](bugs/475-a-refusal-is-called-silence.md)): `TestACallThatGivesUpBeginsWithTheNodesReason`. The proxy costs only time. An upload that was not all encrypted starts again, which ends as §Q5 says |
| K54 | Wrong advice in two cases, and values that stay `stale` | Fixed, as [495](bugs/495-a-corrupt-format-number.md) and 625: `TestACorruptFormatNumberPointsToTheEarlierIndexes`, and the script `forgotten-ignore-metadata` |
| K55 | The index of bugs disagrees with their files | Fixed, by a comparison of the index with each file, and of both with the expected failures. It was a fault of the documents, and has no test |
| [282](bugs/282-a-bank-of-only-an-added-model.md) | A bank of only an added model is refused | Fixed: `TestABankOfOnlyAnAddedModelCanLearnOfIt` |
| [7a](bugs/07-evidence-of-a-loss.md) | Most voters get old disks, and the ledger goes back | Partly fixed: the voters wait if one that was down knows the disks to be old (`TestTwoOldDisksOfThreeThatTheThirdKnowsToBeOldStopTheLedger`). Open for [the rest](old-disks-at-most-voters.md). To wait for an operator after every full stop would end the wrong answer, though not the loss, and was not tried. `TestTwoSilentlyOldDisksOfThreeAndAThirdThatIsBehind` is expected to fail. It has since become [a limit](limits.md#b-most-voters-forget-together) |
| [7b](bugs/07-evidence-of-a-loss.md) | The same with two snapshots from before the cluster grew | Fixed if a new node is running: `TestFoundersWithDisksFromBeforeTheClusterGrewHearTheNewVoters`. The rest is 7a |
| [183](bugs/183-a-voter-that-missed-an-override.md) | Voters that were named as gone return | Partly fixed, for the kit that made the recovery: `voters-that-were-gone-turn-up.txtar`. Open for [the rest](old-disks-at-most-voters.md), and not tried, as 7a. `TestAMajorityThatWasNamedAsGoneDoesNotGoOnFromBeforeTheOverride` is expected to fail. It has since become [a limit](limits.md#b-most-voters-forget-together) |
| [183b](bugs/183-a-voter-that-missed-an-override.md) | A disk is copied during an override | Fixed: `TestANodesOwnNoteCountsOnlyIfItsDiskIsCurrent`, `TestANodeWithoutALogIsToldOfTheOverrideThatReliesOnIt` |
| [13](bugs/13-invented-or-deleted-receipt.md) | A liar and a node out of reach drop a receipt | [Fixed for four nodes](three-witnesses.md#four-nodes): `TestOfFourNodesALiarAndOneThatIsDownCostNoReceipt`, `TestOfFourANodeWhoseLinksFailInTurnSignsNothingWithTheLiar`. Open on three, or with two out of reach. [A wait would fix that](what-one-liar-can-still-do.md#the-waits-that-were-not-chosen), against fault model 5, and was not tried. Expected to fail: `TestNoRoundPublishesWithoutAReceiptWhoseWitnessIsOutOfReach`. It has since become [a limit](limits.md#c-a-compromised-node-with-the-other-witnesses-out-of-reach) |
| [14](bugs/14-receipt-after-the-close.md) | The same two confirm a late receipt | Fixed for four nodes by the same rule as 13: `TestOfFourNodesALiarThatPlaysDeadIsNoSecondWitness`. Open on three, where the wait was not tried. Expected to fail: `TestNoLateReceiptIsConfirmedWhileTheVoucherIsOutOfReach`. It has since become [a limit](limits.md#c-a-compromised-node-with-the-other-witnesses-out-of-reach) |
| [275](bugs/275-a-revoked-witness-binds-nobody.md) | A liar and two nodes that are revoked together drop a receipt | Fixed: `TestTwoWitnessesThatAreRevokedTogetherCostNoReceipt` |
| [1a](bugs/01-revoked-node-replaces-the-ledger.md) | A revoked node gives a voter a forged database | Fixed: `TestAMisledVoterDoesNotPassForOneThatIsOnlyBehind` |
| [1b](bugs/01-revoked-node-replaces-the-ledger.md) | A voter with no seal yet takes a forged ledger | Open. [Three fixes](bugs/01-revoked-node-replaces-the-ledger.md) failed. Expected to fail: `TestALogWithNoSealYetDoesNotGiveWayToAForgedOne`. It has since become [a limit](limits.md#b-most-voters-forget-together) |
| [1c](bugs/01-revoked-node-replaces-the-ledger.md) | Nodes that missed a revocation follow the revoked node | Open. [To have banks show their revocations](old-disks-at-most-voters.md#revocations-that-banks-hold) would narrow it, and was not tried. `TestOldDisksThatKnowOfNoNodeWithARevocationAnswerNothingFromTheThiefsLedger` is expected to fail. It has since become [a limit](limits.md#b-most-voters-forget-together) |
| [15a](bugs/15-result-lost-though-banks-could-mend-it.md) | A forger spoils a record, and every manifest is lost | Open. On three nodes [two runs look the same](what-one-liar-can-still-do.md). On five, a wait for a fourth disk was not tried: no time. Expected to fail: `TestBanksMendALostRoundWhoseVouchersAreDeletedToo`. It has since become [a limit](limits.md#d-every-honest-copy-is-gone) |
| [15b](bugs/15-result-lost-though-banks-could-mend-it.md) | One node calls a retained round expired | Fixed ([15](bugs/15-result-lost-though-banks-could-mend-it.md)): `TestOneNodeCannotDenyAPublishedRound` |
| [135](bugs/135-deleted-order-goes-unnoticed.md) | A liar keeps deleting an order | Fixed for four nodes: `TestOfFourNodesALiarAndOneOtherConfirmNoOrder`. Open on three, where the wait was not tried, as for 13. Also open for a sound node's revocation that leaves four or fewer: [a third witness was tried](three-witnesses.md#four-nodes), and kept two survivors from revoking the dead. Expected to fail: `TestANodeWithAnOldDiskWaitsForAnOrderWhoseWitnessIsOutOfReach`, `TestOfFiveNodesALiarAndOneOtherConfirmNoRevocationOfASoundNode` |
| [20](bugs/20-old-disk-of-a-holder.md) | A key holder with an old disk pledges twice | Open. [A wait for more holders](bugs/20-old-disk-of-a-holder.md#what-is-left-and-why) would stop one old disk, and was not tried, since rounds would then stop with three holders away. Expected to fail: `TestAHolderWithAnOldDiskDoesNotVoteASecondTime` |
| [45](bugs/45-old-key-after-a-restore.md) | With an existing etcd, old disks name an expelled bank's key | Open: a recent word of the authority before each upload was not tried, since the authority is offline. Expected to fail: `TestWithAnExistingEtcdTwoDisksFromBeforeARestoreNameNoOldKey` |
| [272b](bugs/272-dead-nodes-still-count.md) | Two of five nodes wait until the dead are revoked | No bug: a safe wait that the fault model states |
| [198](bugs/198-another-federations-ledger.md) | A trial's disk passes for a true one | Partly fixed: a kit founds only once, and `TestATrialsRevocationsDoNotSpreadThroughAnEmptyDisk`. Open for copied kits and a backup of 51b61273: a wait for an operator was not tried. Expected to fail: `TestATrialsOrdersAreNotPutBackIntoALedgerWithNoFounding`. It has since become [a limit](limits.md#b-most-voters-forget-together) |
| [277b](bugs/277-a-forged-deadline.md) | A liar shows a trial's orders, if its kits are used again | Partly fixed, since `init` refuses a kit that has run: `init-after-the-loss-of-every-disk.txtar`. Open for copies: no time. `TestATrialsOrderDoesNotPassInAClusterFoundedWithCopiesOfItsKits` is expected to fail |
| K56 | A node that missed a revocation obeys that operator's `recover` | Partly fixed ([522](bugs/522-a-revoked-operators-recovery.md)): `TestARevokedOperatorsRecoveryDoesNotReplaceTheLedger`. Open until the node reaches one that knows, and beyond that if it has taken that operator's orders ([581](bugs/581-a-revoked-operators-orders.md)). A second signature was not tried. Expected to fail: `TestANodeThatMissedARevocationDoesNotObeyThatOperator` |
| K57 | An old disk sets an existing etcd back | Open ([523](bugs/523-an-existing-etcd-goes-back.md)): the nodes stop the rounds. To keep the records on the nodes too was not tried, since that is the built-in ledger. Expected to fail: `TestAReceiptOutlivesAnExistingEtcdThatGoesBack`. It has since become [a limit](limits.md#b-most-voters-forget-together) |
| K58 | The test of saturation was replaced with no second reader | Fixed: a second reader finds `TestSlackHoldsWhileNodesBecomeSaturated` stricter than it was ([the reading](checked-tests/strength-put-back.md)) |
| K59 | The simulated operator can hide a stall | Partly fixed: a slow disk excuses nothing in `TestSeeds`. The other excuses are waits that safety needs. Open for an operator that acts at the first advice: no time. It is a gap in the tests, so no test can show it ([the reading](checked-tests/strength-put-back.md)) |
| K60 | The check of the promises covers under half of them | Open. [The final check](final-check.md) says what did not run |
| K61 | Six tests assert their bugs | Fixed. 146 and 160 are fixed themselves (`TestWithAScreenUnsavedSharesDoNotUseUpABanksUploads`, `test_a_newcomer_can_be_handed_the_base_of_fedadam`), and the rows of 139, 220 and 225 name their tests. That of 185 demands a refusal which the guarantees promise ([the reading](checked-tests/strength-put-back.md)) |
| K62 | The workload `harrowgate` has no limits | Open: no time. The workload may now leave out no bank, but has not been run with that limit, and the case of overload is still too small to test the limit on memory. It is a gap in the tests, so no test can show it ([the reading](checked-tests/strength-put-back.md)) |
| K63 | Five planted bugs get only aimed seeds | Partly fixed: `TestPlantedRareBugsAreCaught` replays in another process. Open for ordinary seeds, which were tried once and reached four of the five, and which CI does not play. It is a gap in the tests, so no test can show it ([the reading](checked-tests/strength-put-back.md)) |
| K64 | The rollback workload no longer meets bug 7 | No bug: the old workload left the fault model, and bug 7 has an expected failure of its own ([the reading](checked-tests/strength-put-back.md)) |
| K65 | The voter's zone preference had no failing test first | Fixed: a second reader saw `TestNoVoteIsOfferedToAnotherNodeOfASilentSite` fail without the change ([the reading](checked-tests/strength-put-back.md)) |
| K66 | The test of a repeated restore is less strict | Fixed: `TestAnOrderFromARestoreThatWasMadeAgainStopsNoOtherNode` is back, and is expected to fail while 135b stands ([the reading](checked-tests/strength-put-back.md)) |
| K67 | The rolling upgrade mixes builds two hours apart | No bug: the price of protocols that mended losses. `TestUpgradeFromProtocol14BetweenTwoRounds` starts from 5a25a4ca ([the reading](checked-tests/strength-put-back.md)) |
| K68 | The checker of the promises excuses too much | Open for the exit beyond §F11 and for the page cache: no time. It is a gap in the tests, so no test can show it. The other excuses are stated limits ([the reading](checked-tests/strength-put-back.md)) |
| K69 | The simulation and the campaigns have excuses | Open for the fetch that any lie excuses: no time. It is a gap in the tests, so no test can show it. The other excuses are sound ([the reading](checked-tests/strength-put-back.md)) |
| K70 | The check of deleted snapshots is loose | Fixed: `TestLiarsWithDifferences` and `TestOneForgedRecordDeletesNothingThatWasConfirmed` ([the reading](checked-tests/strength-put-back.md)) |
| K71 | The attack with a held order passes with no lie | Fixed: `TestOneNodeCannotHaveANewKeyUndoAReshapeThatItHoldsBack` fails if no lie was told. Three lies are enough, since the attack is no race ([the reading](checked-tests/strength-put-back.md)) |
| K72 | Smaller losses of strictness | Partly fixed: `test_a_buffer_that_comes_within_the_bound_is_shared`. The election timer is open: no time. It is a gap in the tests, so no test can show it. The rest were mended, or hide nothing ([the reading](checked-tests/strength-put-back.md)) |
| K73 | Changed tests that have no second reader | Open: no time. All but two have been read, and are as strict, but the generated liars take no backup. It is a gap in the tests, so no test can show it ([the reading](checked-tests/strength-put-back.md)) |
| K74 | A liars' seed sometimes has another trace | Open. An attempt to repeat it failed, under load and with other settings of the collector, so no test can show it ([the reading](checked-tests/strength-put-back.md)) |
| K75 | The cases of overload sometimes fail | Open: no time on an idle machine, which they need. It is a gap in the tests, so no test can show it ([the reading](checked-tests/strength-put-back.md)) |
| K76 | Tests that are skipped | Open: no time. It is a gap in the tests, so no test can show it |
| K77 | The mutation run is old | Open: no time. It is a gap in the tests, so no test can show it |
| K78 | One node's word ends the wait for the third disk | Fixed ([307](bugs/307-a-receipt-before-the-third-disk.md)): `TestTwoDisksThatAreLostAsSubmitReturnsTakeNothing`. Each replica now signs for its own disk |
| K79 | A standby queues for a sum that is gone by then | Fixed ([307](bugs/307-a-receipt-before-the-third-disk.md)): `TestTwoDisksThatAreLostAsSubmitReturnsTakeNothing`. The bank now waits for that disk, so this can cost only time |
| K80 | Two rolled-back nodes hung beside a slow link | Open, as a case of 7a. [Reproduced](old-disks-at-most-voters.md#beside-a-very-slow-link): they wait safely for the only log, or the ledger goes back. A publication could wait for the third log, and there was no time to try that. Expected to fail: `TestTwoSilentlyOldDisksOfThreeAndAThirdThatIsBehind`. It has since become [a limit](limits.md#b-most-voters-forget-together) |
| K81 | Suspected causes of slow receipts | No bug: these are guesses at the causes of K43, a missed speed target, and of K41, which is fixed |
| K82 | Fixes that nobody has attacked | Open: no time for all. [Testers have since attacked](who-checked-what.md) the door, the third disk and most later fixes. It names no failure, so no test can show it |
| K83 | A node loses its vote in a pause, and another dies | Fixed ([313](bugs/313-sites-in-turn-stop-the-ledger.md)): `TestTheLedgerOutlivesASiteThatGoesSilentAsAnotherReturns` |
| K84 | One of two voters restarts, and waits for the dead node | No bug: a safe wait. One of two voters is half of them, and the fault model then waits for all |
| K85 | Changed addresses stop the ledger, or pass for healthy | Partly fixed ([432](bugs/432-a-host-that-the-certificate-lacks.md)): `TestEachOfTheLedgersHostsMustBeInTheCertificate`. Open for the ledger that stopped: no time. No test can show it, since it was seen once |
| K86 | An old disk does not join a cluster on other ports | Fixed ([538](bugs/538-an-old-disk-calls-old-addresses.md)): `TestANodeIsCalledAtTheAddressThatItLastGave` |
| K87 | A witness with a new disk misses a receipt | Fixed ([520](bugs/520-a-witness-forgets-before-the-next-confirms.md)): `TestAWitnessThatLosesItsDiskBeforeTheNextConfirmsIsAskedAgain` |
| K88 | Two origins at a founding, or two processes with one vote | Fixed for a trial's origin, and two origins are ruled out by reading ([539](bugs/539-a-trials-first-log.md)): `TestANewLedgerDoesNotInheritTheOriginOfATrialsFirstLog`. The two processes are bug 193 |
| K89 | A bank with no download budget makes the ledger look slow | Open: no time. By reading, the wait for the budget is still timed as a read. It has no test |
| K90 | A node that refuses a model keeps its shards | Fixed ([481](bugs/481-one-model-makes-a-node-unfit.md)): `TestANodeGivesUpItsShardsIfItStaysAtAModelsQuota` |
| K91 | A `publish` to two models did not end | Open: no time. No test can show it, since it was seen once, and its cause is unknown |
| K92 | The voters' simulation acknowledges fewer writes | Open: no time. No test can show it, since it is a count in a simulation, and no promise is known to be broken |
| K93 | Distant receipts, short key ids and old TLS sessions | Open: no time. Expected to fail: `TestReceiptsForDistantRoundsPushOutNoTrueOne`. The other two are known only from reading, and have no test |
| K94 | Small leads of the tools and clients | Partly fixed ([494](bugs/494-two-faults-of-the-go-client.md)): `TestAnInterruptedCallHasACodeWhereverItWas`. The advice for a surviving `ledger/` and for a retired authority's file is corrected. Open: a bank that is dealt before a key is published waits for that ([545](bugs/545-joining-while-a-key-waits.md)). No fix was tried: the authority cannot tell, and an older key would open rounds from before the bank joined. `TestABankThatJoinsWhileAKeyWaitsCanSubmit` is expected to fail |
| K95 | Faults that were never run | Open: no time for all. [Testers have since run](who-checked-what.md) power cuts at banks and under differences, and cuts inside an existing etcd. It names no failure, so no test can show it |
| K96 | What was never checked from outside | Open: no time for all. [Testers have since checked](who-checked-what.md) backups in S3 and a provisioned FLARE. It names no failure, so no test can show it |
