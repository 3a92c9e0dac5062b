# Changed tests: adding a node, and disks from before a restore

Somebody who did not write the mends of bugs 161, 189, 201, 204 and 205, or the last test of bug 45, has checked them. They changed two functions that tests share, and removed no test.

| function | the change | verdict |
| --- | --- | --- |
| `addNode` in `lab/guides` ([bug 201](../bugs/201-read-only-kits-and-other-formats.md)) | It also runs the guide's new command on each node's kit, and wants the new node named there. | As strict. Banks and the operator run the same command as before. |
| `loseADiskAfterARestore` in `lab/liar` ([bug 45](../bugs/45-old-key-after-a-restore.md)) | It is split in three, so that a new test can share the steps. | As strict. The steps, their order and the checks are the same. |
