# Weakened tests, read again

[The list of known failures](../known-bugs.md) has, as K58 to K75, fault tests that became weaker, had no second reader, or passed by asserting a bug.
A model that wrote none of them read them against their history and the earlier verdicts. It also made the changes below, which nobody else has read.
Each Go test outside the simulation that it changed passed five times with the race detector, on an overloaded machine.

## Tests that asserted an open bug

Each of these is now expected to fail. Its symptom is the refusal or the wait that it used to assert, so any other failure still fails the suite.

| bug | test | what it still checks |
| --- | --- | --- |
| 146 | `TestWithAScreenUnsavedSharesDoNotUseUpABanksUploads` | The reason. Its last change, in ddc4c4a1, only added a case |
| 220, 225 | `TestEveryBankTakesTheRoundsOfARestoredCluster` | The reason, and every other step, since each script fails in its last line |
| 135b, K66 | `TestAnOrderFromARestoreThatWasMadeAgainStopsNoOtherNode` | The reason, and that the wait ends once the old disk is stopped. A later first round has an ordinary test |
| 117 | `TestOldDisksDoNotWaitForADeadNodeThatWasDrained` | The advice. `TestOldDisksMustHearANodeThatWasOnlyDrained` shows why the wait cannot simply go |
| K2 | `TestTwoLostDisksOfThreeCostNoRoundThatTheThirdHasWhole`, which is new, and tests only the voters' rule | `TestAnOverrideThatMayLoseWritesGivesUpTheRoundsInDoubt` stays. Its survivor really lacks the receipt, so it asserts no bug |

Bugs 139 and 160 had just got such tests: `TestABankThatNamesAnotherHistoryStopsNoRound` and `test_a_newcomer_can_be_handed_the_base_of_fedadam`. Their older tests stay, and so does that of 185.
Each demands a refusal that a promise needs: no sum of two histories, no old key for a newcomer, and no weaker round without the bank's consent.

## The other rows

| row | verdict |
| --- | --- |
| K58, saturation | **Stricter than at 5a25a4ca.** The load is the same, and three disks must have the piece at the receipt, not 10 s later. The gentle ramp helped a forecast that is gone, and other tests slow a disk or a link at once. The checker's case kills every node so that nothing more arrives from the dead, and still empties two disks, which is harder. The very first test is in no commit, so nobody can compare with it |
| K59, the simulated operator | **Partly put back.** A node with a slow disk now counts as working, and the operator never mends it. Seeds 1 to 500 pass, 15 of them with that handicap. In those the operator ended no handicap, and gave six revocations of the dead. Only it revokes nodes, and first only when fewer than three work, so 795d5d2b excuses just [the wait that safety needs](../departures.md#the-wait-that-stays). It still acts at the status's first advice |
| K60, no runs on the final code | **Open.** Those 500 seeds are a hundredth of the aim |
| K62, `harrowgate` | **Partly fixed**, and not by this reading. The workload may leave out no bank. The case of overload is still too small to test the limit on memory |
| K63, aimed seeds | **Partly put back.** They replay in another process again. Ordinary seeds were tried once: 60 caught "unverified read", 180 "damaged sum supersedes", and 1000000025 "found pledge counts as synced". Seed 284 caught "report outlives restart". With "old piece is not checked", seed 15 hangs, since that patch reads the disk under a mutex. CI still plays only the aimed seeds |
| K64, the rollback workload | **The old one cannot hold.** Two old disks of three, with the third behind, are outside the fault model. That loss has an expected failure of its own, as bug 7. The banks' help has had [two readers](two-lost-disks.md) |
| K65, the zone preference | **As strict.** With the probes of a silent node's zone taken out, `TestNoVoteIsOfferedToAnotherNodeOfASilentSite` failed in two runs of two, for the right reason |
| K67, the rolling upgrade | **The old one cannot hold.** A protocol changed twice to mend a loss, and the changelog says to stop everything for that upgrade. `TestUpgradeFromProtocol14BetweenTwoRounds` starts from the released 5a25a4ca. Until the next release, the rolling test shows only that the procedure works between two close builds |
| K68, the checker's excuses | **Open in part.** The lost rounds, the waits and the abandoned rounds are each tied to a limit that the manual states. The exit after damage to a running ledger is more than §F11 allows, and a kill still spares the page cache |
| K69, the simulation's excuses | **Sound, but for one.** No code outlives the loss of a last copy, or knows of rot since its last read. The audit asks again only of a node that has lost its seat. That any lie during a fetch excuses its failure is wider than it need be, and stays open. No wrong answer is excused |
| K70, deletions | **Put back.** A node may delete a snapshot only if its own disk, or two other honest ones, have a whole one as new as any that it has held. The first 150 seeds with differences pass, and 83 of them meet that check. No hole was planted for that check. `TestOneForgedRecordDeletesNothingThatWasConfirmed` now also publishes the round without the banks' help, which the loss of a piece in a hole would prevent |
| K71, three lies | **As strict for the attack**, which is no race: the liar acts under a lock, on the calls themselves. Without the fix, its author saw 12 runs of 12 fail. It now fails if no lie was told. Twenty tries outlasted the limit on a loaded machine |
| K72, smaller ones | The buffer that comes within the bound **has a case again**, `test_a_buffer_that_comes_within_the_bound_is_shared`. The failed listing and the mail's `retired` were mended before. Two overrides cannot be forbidden to nodes that know nothing of each other. Each of the four limits ends a wait that had no end, so a longer one hides nothing. **The easier election timer is open** |
| K73, no second reader | **As strict or stricter:** `TestBanksMendARoundWithKeyHoldersThatIsLostBeforeAnyFetch`, the 2 s for each question in `TestANodeThatRestartsWithoutItsLedgerTestifiesForAnAddedModel`, `TestRolledBackClusterIsRefused`, which now counts receipts after each try, and the metrics' cells, which do begin at 15,000. The three Python tests that suspend a bank are sound as they stand. **Weaker, and open:** the generated liars take no backup. The tests of the rest of bugs 50 and 91 were not read |
| K74, a seed with two traces | **Open, and not seen.** Seed 6 had one trace in 200 runs on overloaded cores. Seeds 5 to 7 kept their traces with the collector off, and at 3, 30 and 400%. So it is unlikely to be the collector now |
| K75, the cases of overload | **Open.** They need an idle machine, and there was none |

## Those judged weaker [with the third disk](three-disks-and-after.md)

| test | verdict |
| --- | --- |
| `TestABankWaitsOnlyForItsCopyWhileThatIsQuick` | The old one cannot hold. It wanted a receipt in 100 ms where a copy takes a second, which is bug 307 |
| `client/receipts_test.go`, with a dead node | The same price: the first bank waits until that node is marked down. No assertion changed |
| `publishAndLoseTwoDisks` | The old one cannot hold, since five nodes no longer publish on two disks. `TestTwoDisksThatAreDestroyedAsSubmitOrFetchReturnsTakeNothing` wipes two voters of five, with no help from banks, which is harder |
| `TestRollingUpgradeUnderLoad` | As K67 |
| `TestTwoOfFiveNodesSayWhomTheyAwaitAndGoOnOnceThoseAreRevoked` | The old one cannot hold. It needed five votes to shrink to three, which is bug 311. The witnesses' rule is checked as before |
| `TestANodeCannotAskForCiphertextThatWasNeverSentWhileTheBankDownloadsItsRound` | As strict now: it wants a lie and a slow download |
| `TestNodeCannotTalkItsWayOutOfItsRevocation` | **Weaker than was thought, and put back.** In a run that we looked at, its impostor was never sent the order, and so could not say "done". In `TestNodeCannotSwallowItsRevocation` the liar got it in five runs of five. The test does not demand that, since a slow call may send the operator elsewhere |
| `TestOfTwoRunningProcessesTheOneAtTheNodesAddressKeepsTheVote` | The same checks, and one more. It no longer kills the leader while a vote may be moving, which it did only by chance |
