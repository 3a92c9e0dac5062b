# Tests that changed with the key holders' later fixes

An independent check compared each with its earlier form, by reading. None has a looser limit, timing, workload or seed.

| test | change | verdict |
| --- | --- | --- |
| `TestNoOperatorCanResumeUnderAKeyThatWasReplacedAfterTheBackup` | no longer marked as a known bug | Stricter. Any order to resume that succeeds too early now fails it, and it adds a forger and a true resumption. All its nodes keep their note of the restore, so `TestANodeThatLostItsDiskAfterARestoreNamesNoOldKey` has one that does not. |
| `TestABankAndANodeCannotAddFilesToAHolderWithoutEnd` | no longer marked | Stricter. Each invented round now has a verdict, and the bank must not be barred. |
| `rulestest.Order`, `TestARestoreLosesOnlyTheRoundsAfterItsBackup`, and the calls of `operate.Resume` in `lab/liar` | pass a confirmation | The same assertions. The helper confirms whatever key the policy has, so refusals rest on `TestARestoredClusterGoesOnOnlyUnderTheKeyThatTheAuthorityConfirms`. |
| `holders-restore.txtar` | two more steps | Stricter. It still requires the older refusal for the letters' key. |
| `resume` in `lab/guides` | reads its commands from the guide | As strict. |
| `TestWithHoldersBanksThatWereShownDifferentAveragesShareNoSum` | its setup is a function | The same steps and assertions. |
| `TestNodesCannotResetTheLimitOnVerdicts` | one more case | Stricter. |
| The holder's `invent`, and three calls of `manifestsToKeep` | split in two; one more argument, 0 | They do the same. |
