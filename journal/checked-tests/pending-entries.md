# Tests changed for pending entries

[The design](../pending-entries.md) has the reasons, and [the verdict](#the-verdict) follows the table.

| test | change | why |
| --- | --- | --- |
| `ledger`: `TestLateTransactionsFailTheirGuards` | A close that an entry has overtaken now fails its guard, and used to apply | That entry could be pending in a closed round. The close is tried again, with it |
| `rules`: the scenarios' `commit` | It also saves the entry. The new `enter` does not | The old scripts are about saved entries |
| `rules`: `groups.txt` | A deadline's close by a node that lacks a group takes two steps | It cannot see that group's pending entries |
| `rules`: `cuts_test.go` | `HasNoThirdDisk` became `Outlook` | A rename |
| `ingest`: the fixture | It saves each entry when a commit waits for that | It has no replicas that would |
| `aggregator`: `submit` in the fixture | A pending entry counts as success, and commits do not wait | The helper always meant "counted", and the tests set their own pace. Those about receipts still wait for the disks |
| `client`: `expectNoReceiptLost` | The liar's note may be absent when the test removes it | With one honest node the entry is never saved, so the liar notes nothing |
| `httpapi`: `TestATestimonyLapsesWithTheKeyOfItsConnection` | It commits again while the answer is pending | The refusal that it wants comes once the entry is saved |
| `lab/actor` | A duplicate may carry a pending entry, which has no signature | A bank that confirms its receipts enters again after a strike, as the real one does |
| `lab/history` | An answer that was only a pending entry counts as unknown, if no witness confirmed it and the manifest lacks it or its bank entered again | Such an entry may be struck out. Every other one is still held to all that a receipt is |
| `lab/simulation`: `EarlyLoss` | The two disks go within eight latencies of the commit, and not within 5 s | An entry is now saved by then, and no bank would be asked for anything. A saved entry may never be asked for, which is stricter than the old 10 s |
| `lab/simulation`: the operator | It revokes dead nodes when the status says that there is no third disk, and fewer than three machines are sound | Five nodes no longer do with two disks |
| `lab/simulation`: both `planted.txtar` | Three patches follow their lines, and three are new | The same bugs |
| `lab/simulation`: the planted "standby never copies" and "late checkpoints" | They must end in "pieces stay", and not in "no slack". A new case, in which the standby fetches no piece either, must end in "no slack" | Nodes now save every entry by themselves, so the standby gets the piece without a bank asking |
| `python`: the second bank | It handles `is_pending` | The protocol |

## The verdict

A model that wrote none of these changes read them against the table, and did not run the tests. **Two are weaker in part, and the rest are as strict as before.** [Its runs on real nodes](../attack-on-pending-entries.md) are on another page.

- **`EarlyLoss` checks more, over a shorter time.** That scenario no longer loses the two disks between eight latencies and 5 s after a commit, which is when sums replace pieces. The oracle checks the disks at each mark and each deletion, and the loss at 10 s stays. Half of its seeds should still draw from the old span.
- **`lab/history` has to be looser, and is looser than it has to be.** It excuses any unconfirmed pending entry that the manifest lacks, even if no fault struck in that round. So a campaign would miss a healthy cluster that drops one. The simulation would catch that, as "wrongly struck out". Signed receipts are held to all that they were.
- The ledger's guard is stricter. So is `cuts_test.go`, which now also refuses a cluster that waits.
- The scenarios, `groups.txt`, the fixture of `ingest`, `lab/actor`, the simulation's operator and the second bank follow the new rules, and lose no assertion.
- The fixture of `aggregator` no longer shows that a commit ends in a receipt. `client/pending_test.go` does.
- `expectNoReceiptLost` keeps its assertions. With one honest node, the missing mark alone now keeps the receipt back. `lab/liar` still checks that too few witnesses do.
- The two planted bugs that end in "pieces stay" must still be caught, and the new case keeps "no slack" under test.

The table leaves out three changes to the simulation:

- The oracle accepts an answer that names a struck entry. It also checks that no node signs for a pending one, so that is no weaker.
- It checks a strike's transaction only as a strike, and compares rounds by their revisions, since it lists the ledger again.
- A planted bug, in which an entry slips in before the close, was added and taken out again. Only the ledger's test of its guards pins that case.

Since that verdict, half of the seeds of `EarlyLoss` draw from the old span again. The looseness of `lab/history` is still open, because the records of `sealedsum bench` do not list their faults.
