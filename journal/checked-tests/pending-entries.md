# Tests changed for pending entries

Nobody but their author has checked these yet. [The design](../pending-entries.md) has the reasons.

| test | change | why |
| --- | --- | --- |
| `ledger`: `TestLateTransactionsFailTheirGuards` | A close that an entry has overtaken now fails its guard, and used to apply | That entry could be pending in a closed round. The close is tried again, with it |
| `rules`: the scenarios' `commit` | It also saves the entry. The new `enter` does not | The old scripts are about saved entries |
| `rules`: `groups.txt` | A deadline's close by a node that lacks a group takes two steps | It cannot see that group's pending entries |
| `rules`: `cuts_test.go` | `HasNoThirdDisk` became `Outlook` | A rename |
| `ingest`: the fixture | It saves each entry when a commit waits for that | It has no replicas that would |
| `aggregator`: `submit` in the fixture | A pending entry counts as success, and commits do not wait | The helper always meant "counted", and the tests set their own pace. Those about receipts still wait for the disks |
| `client`: `expectNoReceiptLost` | The liar's note may be absent when the test removes it | With one honest node the entry is never saved, so the liar notes nothing |
| `lab/actor` | A duplicate may carry a pending entry, which has no signature | A bank that confirms its receipts enters again after a strike, as the real one does |
| `lab/history` | An answer that was only a pending entry counts as unknown, if no witness confirmed it and the manifest lacks it or its bank entered again | Such an entry may be struck out. Every other one is still held to all that a receipt is |
| `lab/simulation`: `EarlyLoss` | The two disks go within eight latencies of the commit, and not within 5 s | An entry is now saved by then, and no bank would be asked for anything. A saved entry may never be asked for, which is stricter than the old 10 s |
| `lab/simulation`: the operator | It revokes dead nodes when the status says that there is no third disk, and fewer than three machines are sound | Five nodes no longer do with two disks |
| `lab/simulation`: both `planted.txtar` | Three patches follow their lines, and three are new | The same bugs |
| `lab/simulation`: the planted "standby never copies" and "late checkpoints" | They must end in "pieces stay", and not in "no slack". A new case, in which the standby fetches no piece either, must end in "no slack" | Nodes now save every entry by themselves, so the standby gets the piece without a bank asking |
| `python`: the second bank | It handles `is_pending` | The protocol |
