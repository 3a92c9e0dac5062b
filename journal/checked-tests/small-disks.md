# Changed tests: several models on small disks, and the backup's lying link

Somebody who did not write the mends of bugs 169 and 171 to 174 has checked them. They added tests, and changed or removed none.

The check itself made these changes. A second independent check has checked them, and gives its verdicts below.

| test | the change |
| --- | --- |
| `TestAModelThatIsTooLargeForTheDisksStopsNoOther` ([bug 172](../bugs/172-one-model-too-large.md)) | It is expected to fail, since its fix was undone. It stops at the first node that is not ready. |
| The other tests in `small_disks_linux_test.go` | Their cluster has as many nodes as it is given disks. They still give three. |

## The verdicts

- **The test of bug 172 is as strict about that bug, but covers less.** It wants the same of every node, and its mark accepts only a node that reports a full disk. It showed the bug in 16 runs of 16, and with the undone fix put back it
  failed, saying that the bug no longer shows. While the bug stands it never reaches its last step, so it does not show that the small model's next round publishes.
- **The other tests are as strict.** Each gives three disks, and had three nodes before. They pass.
- **`TestOneNodeCannotSpoilTheBackupThatIsAlreadyThere` is as strict.** Somebody else changed its helper `oneNodeAltersItsSnapshot`, after it had panicked once in CI. The helper now returns the error if it cannot read an answer.
  The fault was the test's: a backup asks all nodes at once, and cancels the other calls when two agree (`askForSnapshots`), so nobody would have used that answer. Every answer that is read whole is still altered,
  one that does not parse still panics, and no assertion, limit or workload changed. It passed five times with `-race`. The panic itself was not reproduced.
