# Changed tests: a trial's orders, and the name of a scored model

Somebody who wrote neither change has checked these, for [bug 198](../bugs/198-another-federations-ledger.md) and [bug 221](../bugs/221-another-models-scores.md).

| test | verdict |
| --- | --- |
| `TestADiskFromATrialDoesNotBringTheTrialsOrders` | As strict: it looks for the same loss, and fails without the fix. With the race detector it passed 20 runs of 20 on a loaded machine. **With six clusters on two busy cores it lost round 1 in one run of six**, for a cause that is not known. |
| `TestADiskFromATrialThatStartsAloneDoesNotBringTheTrialsOrders` | It showed the bug in all 26 runs, under both loads. |
| Three tests of scores in `test_statistics_hold_up.py` | As strict. They now pass `"default"`, which was the argument's default, and no assertion has changed. Each passed once, as did the four of `test_scoring.py`. The package's only caller of `Scoring.score` gives the name. |

That fix of bug 198 was then [undone](../bugs/198-another-federations-ledger.md#a-third-fix-which-was-undone). The first test is expected to fail again, as it was before, and the second has gone.
