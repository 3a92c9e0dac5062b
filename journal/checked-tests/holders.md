# Tests that changed with the key holders' and expelled banks' fixes

An independent check compared each with its earlier form, by reading unless it says otherwise.

| test | change | verdict |
| --- | --- | --- |
| `TestAHolderKeepsOnlySoManyRounds` | rewritten | The old one wanted every bank refused, which was bug 60. The new one fails, when run, with no limit and with one limit for all. But the old limit covered all models, and nothing did any more: `TestABankCannotFillAHolderWithInventedModels` now does. |
| `TestASpareShareThatWasNotSavedIsNotOwed`, `TestAHolderThatWasAwayGetsEveryShareThatItMissed` | an argument, a constant's name | As strict. |
| `TestAHolderWithAnOldDiskDoesNotVoteASecondTime` | marked as bug 20 | Right. It has no node that could tell the holder. The mended half has two tests of its own. |
| `TestTheStatusNamesTheHoldersThatARoundIsWaitingFor` | one check inverted | The old check required bug 73. The new one asks only that a catch-up begins, and the next test shows that it ends. |
| `TestAHolderThatIsBackBeforeTheCloseHelpsToOpenTheRound` | moved into memory | The same assertion, and it can no longer skip. It no longer has real processes. |
| `TestKeyHoldersDoNotStopTwoNodesFromChoosingWhatBanksTrainFrom` | deleted | It asserted that the attack works. `TestWithHoldersBanksThatWereShownDifferentAveragesShareNoSum` asserts the opposite, and the rest of bug 47 has a marked test. |
| `membership.txtar`, `models.txtar` | the round at an expulsion is abandoned | The old ones required uploads under the expelled bank's key, which was bug 44. Every count is still exact. |
| `restore.txtar`, `commands-at-once-lose-nothing.txtar` | follow the new guide and file | As strict. `holders-restore.txtar` still copies the file as before. |
| `TestTwoYearsOfAFederation` | one round is held back and abandoned | Every other round must still have every bank. It no longer publishes the key in the middle of uploads: a round that has its quorum then waits for its deadline, a cost of bug 44. |
| The campaign's `publish` | records the rounds that it abandons | Only with `--administer`, and only those that the command names. |
| The simulation's `checkShares` and `checkAnswer` | two disks for each share; a holder's own is durable when it answers | Stricter. The planted bug "found folder counts as synced" is caught by the new check, and so expects its words. |
