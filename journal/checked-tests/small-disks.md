# Changed tests: several models on small disks

Somebody who did not write the mends of bugs 169 and 171 to 174 has checked them. They added tests, and changed or removed none.

The check itself made these changes. Nobody else has checked them.

| test | the change |
| --- | --- |
| `TestAModelThatIsTooLargeForTheDisksStopsNoOther` ([bug 172](../bugs/172-one-model-too-large.md)) | It is expected to fail, since its fix was undone. It stops at the first node that is not ready. |
| The other tests in `small_disks_linux_test.go` | Their cluster has as many nodes as it is given disks. They still give three. |
