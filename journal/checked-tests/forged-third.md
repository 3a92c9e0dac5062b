# Tests that changed with drafts and handovers

An independent check read each change that came with the later mends of bugs 13, 14, 15 and 130.

| test | the change | verdict |
| --- | --- | --- |
| `TestBanksMendARoundWhoseManifestIsLostAfterAForgedRetirement` | It is no longer a known bug. Each bank calls once more, and the forgery also drops the key sums. | Sound. The assertion is the same, and the forgery is harsher. The workload is kinder, but a node cannot know which pieces to ask for before it has the manifest, and no promise says that one call is enough. |
| `loseTheFirstManifestAndDrain`, `TestADrainAndABackupGoOnWithoutALostResultOrLostSignaturesAndNameThem`, `TestAuditChecksEachBanksSignature` | They delete a file's drafts with it. | As strict. They are about a file that is lost, and one with a draft is not. The assertions are the same. |
| `TestANodeDoesNotGoBackToAnEarlierRound` | It loads the commitment itself. | As strict. It plants a note under a running node, and notes are now read only at the start. |
| the fixture of `control` | Other nodes send no manifest. | Sound, but its tests then say nothing of the check of links. Those in `client` do. |
| the generated liars' oracle of deletions | A draft may go if the same disk has the finished file. | As strict. The case is for drafts alone, which are new. |
| `TestARoundThatIsRetiredAsItPublishesCanBeFetchedAndAudited` | It plays two cases in place of three. | Sound. One group is still played, with key holders. |

The check itself made `TestBanksMendARoundWithKeyHoldersThatIsLostBeforeAnyFetch` an ordinary test. It now also restarts every holder and checks the average. Nobody else has checked that change.
