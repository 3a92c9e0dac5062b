# Tests that changed when nodes began to ask each other

An independent check of the tests that changed with the later mends of bugs 12 to 15, 59 and 109.

| what changed | verdict |
| --- | --- |
| The simulation's "share is not durable" judges an answer when it first leaves, and not when it is sent again | The old check was wrong: a holder may rightly delete a share between two sendings of one answer. The new one was a little weaker than it need be, since a refusal also spared the next answer to that call. Now only an answer that was judged does. The planted holder bugs are still caught |
| The fixture of `blobs` has a manifest with its real result, and three tests list all the replicas | As strict. No assertion changed, and deletion now needs those replicas' word. The tests that want files kept do not rest on a missing replica |
| The planted "early sweep" also skips the asking of other nodes | Right. It must delete early to be the same bug, and the oracle that catches it did not change |
| Four known-bug tests became ordinary ones | Their assertions are the same |
| The liars' oracles for deletions, forks and receipts | Stricter. They excuse a lost receipt or a fork whenever an honest node was down during the round, also if the liar made it restart. That is [bug 13's open part](../bugs/13-invented-or-deleted-receipt.md#what-is-left) |
| The planted "dropped receipt" was removed, because two short runs missed it | That left an oracle which had never fired. The hole is back, the liar has a lie that reaches it, and only that oracle's verdict counts. It is found at seed 58 |
