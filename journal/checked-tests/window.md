# Changed tests: the window

Nobody but their author has checked these yet. [The journal](../window.md) has the reasons.

| test | the change |
| --- | --- |
| `TestAStarvedNodeSavesLateEntriesBeforeItLetsMoreBanksIn`, `TestOnlyTheOldestPendingEntryOfManyBanksIsLateAndNotForEver` | Both went with the rule that shut the door for late sums. `TestBusyNodesKeepFewUploadsUnderWayAndLoseNoThroughput` tests what replaced it |
| `TestAnIdleNodeTakesFewNaps` | It passes one more argument |
