# Changed tests: scores, restores and an existing etcd

These changed with the later mends of bugs 44, 45, 47, 112 and 118. An independent check compared each with its old form.

| test | change | verdict |
| --- | --- | --- |
| `test_scores_that_are_mixed_with_the_others_question_show_no_banks_frauds` | Rewritten, and no longer expected to fail. | As strict. The old one looked for a count in a mixed sum. The new one requires that neither kind of answer gets a receipt in the other's model, also after a new shape. It has the old one's first step, which is now refused. |
| Two tests in `test_statistics_hold_up.py`, `test_scoring.py`, and the fraud notebook | They use `Scoring.layout()`. | As strict. The model has the same size, and no assertion changed. |
| `TestWithAnExistingEtcdANodeThatLostItsDiskAfterARestoreNamesNoOldKey`, `TestARestoreDoesNotExposeABankThatWasARoundBehind` | No longer expected to fail. | Stricter. The steps and assertions are the same. |
| Two planted holes of the generated liars | They follow the code that moved. | As strict. Each still switches off the whole check. |

## Changed by that check

Another check has [looked at the first](holders-third.md).

**`external-etcd.txtar`** killed all three nodes, started two, and expected a receipt. Since the mend of [bug 45](../bugs/45-old-key-after-a-restore.md#with-an-existing-etcd) it never ended.
It asked for what is unsafe: one of the two could have a disk from before a restore, and the other could hide that restore. The embedded ledger waits in the same case.

The script now requires that the two give no receipt. The third then comes back with an empty disk, and is killed again. The old steps follow unchanged: two nodes give the receipt,
and the average has the update from before the kills. So it asks less in one way, which is the mend's cost, and more in two: the wait, and a lost disk.

**`trainAcrossARestore`** has its restore moved into a function. Nothing else changed.
