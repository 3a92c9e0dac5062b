# Changed tests: a download that is held

| test | change | why | checked by another |
| --- | --- | --- | --- |
| `TestANodeCannotAskForCiphertextThatWasNeverSentWhileTheBankDownloadsItsRound` | The download is held for 20 s in all, and not each request for 20 s. Only a lie that is told during the download now counts, which is stricter | The bank rightly gives up a request that no node has after 15 s. The test passed only if such a request still won a race in the harness, which it did four times in five. It failed once in 153 runs at commit c4827ed2, and now passed 140 of 140, of which 26 lost that race | [yes](last-changes.md) |
| `TestAReaderIsSentOnlyWhatItLacksOfAShard`, `TestACallerThatReadsNoHeartbeatCannotKeepItsHandler` and the tests of `outflow` | They call functions that have a new name or one more argument | Their checks are the same | [yes](last-changes.md) |
| `plan.txtar` | The download of `standard` is 14 MB, and not 30 to 39 | [It has one mask](../one-mask.md) | [yes](last-changes.md) |
