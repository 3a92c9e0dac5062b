# Changed tests: short rounds

These changed with [short rounds](../short-rounds.md). No test was renamed or removed.

| test | change | reason |
| --- | --- | --- |
| `clustertest.Small`, the campaign with an odd seed, and the fixtures of `internal/node` | They set `AlwaysCut` | Their small models would now be one shard, and they are about several. With the setting, their rounds are placed and sent as before |
| The scenarios of `lab/simulation` and of its liars | They set `AlwaysCut`, except in one seed of eight and one of four | Both kinds of round need their faults. The choice draws no random number, so the other seeds play as before |
| `world.intercept` in `client` | It also takes the placement out of the mail, and the shard out of the manifest's answer | Any node may leave those out. Otherwise a bank would not make the calls that these tests tamper with. `short_test.go` tampers with the shard that comes with a manifest |
| `TestANodeCannotAskForCiphertextThatWasNeverSentWhileTheBankDownloadsItsRound` | The download takes 20 s, not 8 | A bank asks what is lacking only after 18 s without progress. The lie that the test counted was in the second word on the publication, so it never reached its subject. It does now |
| `TestASecondNodeConfirmsAReceiptWhateverHasBecomeOfItsRound` | The bank's other calls are held too, while the commit's answer is | The bank now commits at a second node beside the late one, and had its receipt before the test's event |
| `TestACancelledCallBlamesNoNode`, `TestAWaitingBankLeavesANodeOnlyWhenItsPulsesStop`, and the callers of `FreshOrdersForKey` and `LatestIfOver` | They call the functions that replaced those | They check the same |
| The liars' `checkToldOver` | It checks each round in the list | `retired` was one round |
| `TestEveryOpaqueFieldThatBanksGetIsAccountedFor` | It takes `Mail.Info` for the `RoundInfo` that it is | The reasons are the same |
| `ConnectThrough` in `client` | It binds `AfterOutage` to the bank | It copied a closure that looked for the old cluster, so `TestABankThatOnlyWaitsShowsItsReceiptAfterAnOutage` failed |
| `TestEveryQueryIsSearchedForLeaks` | It has the four new parameters | The search must try them |
| `TestBanksMakeTheCallsOfRealOnes` | The real bank keeps its client from the submit to the fetch, and fetches with a wait | The played one always did both, and that now changes the calls |

## The verdict

A model that wrote none of these changes has read them. **Each is as strict as before, for the path that it takes.**

- With `AlwaysCut` and the new `intercept`, the old tests of lies play the long path. The short one, which small models now take, meets lies only in `short_test.go`, `survey_test.go` and a quarter of the liars' seeds.
  A false placement in the mail passes the same `RoundInfo.Check` as one from `begin`.
- The commands' scripts and Python's tests have no such setting, so their small models are now one shard. Several shards are left to the tests in Go.
- The download of 20 s and the held second commit make two tests reach their subjects, and so are stricter.
- The bench's banks now keep their connections, so its figures from before and after that change are of different work. [The entry](../short-rounds.md#figures) says so.
