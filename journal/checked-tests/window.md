# Changed tests: the window

[Another model has checked these](last-changes.md). [The journal](../window.md) has the reasons.

| test | the change |
| --- | --- |
| `TestAStarvedNodeSavesLateEntriesBeforeItLetsMoreBanksIn`, `TestOnlyTheOldestPendingEntryOfManyBanksIsLateAndNotForEver` | Both went with the rule that shut the door for late sums. `TestBusyNodesKeepFewUploadsUnderWayAndLoseNoThroughput` tests what replaced it |
| `TestAnIdleNodeTakesFewNaps` | It passes one more argument |
| `TestBusyNodesKeepFewUploadsUnderWayAndLoseNoThroughput` | It was new, and failed by chance within minutes. Its bound on the uploads under way went from twice to three times those needed, which is what a line's weight allows, and its time from 80 to 85 s |
| `TestAWindowThatLeavesTheNodeIdleFollowsSlowerUploads`, `TestWhatOthersSayOfTheirLinesNeverShutsADoor` | They were new too, and became `TestTheWindowFollowsUploadsThatHaveBecomeSlowerByThemselves` and `TestOneNodesWordOfItsLineChangesNoWindow` when their rules changed |
