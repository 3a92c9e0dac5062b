# Changed tests: the user that runs a restore or an override

Somebody who did not write the mend of [bug 196](../bugs/196-commands-run-as-root.md) has checked the tests that it changed, by reading. The mends of bugs 188, 189, 191, 195 and 198, and that of the command's output in bug 128, only added tests.

| test | the change | verdict |
| --- | --- | --- |
| `TestRestore` and `TestLostMachineInAPowerCut` in `lab/guides` | Each also requires the guide's sentence about the user. | Stricter. Their steps are the same, and they run nothing as another user. |
