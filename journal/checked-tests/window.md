# Changed tests: the window

[Another model has checked these](last-changes.md). [The journal](../window.md) has the reasons.

| test | the change |
| --- | --- |
| `TestAStarvedNodeSavesLateEntriesBeforeItLetsMoreBanksIn`, `TestOnlyTheOldestPendingEntryOfManyBanksIsLateAndNotForEver` | Both went with the rule that shut the door for late sums. `TestBusyNodesKeepFewUploadsUnderWayAndLoseNoThroughput` tests what replaced it |
| `TestAnIdleNodeTakesFewNaps` | It passes one more argument |
