# Changed tests: a drained node exits by itself

Somebody who did not write the fixes of bugs [218](../bugs/218-a-renewal-for-an-expelled-bank.md), [220](../bugs/220-a-drained-name-comes-back.md) and [225](../bugs/225-a-newer-backup-after-a-resume.md) has read their changes to tests. They change no earlier test.

The checker then changed two of the new scripts: `a-name-that-was-drained-after-the-backup` in `TestResume`, and that of `TestAnOperatorWhoMissedADrainDoesNotResumeWithThatNode`.
Each drained `node-1`, and later killed it with the other nodes. A drained node exits by itself, so the first script failed three times in six with "no such process".

Both now end that node with `dev stop`, which does not mind if it has gone. The other nodes are killed as before, and the next step deletes all their folders. No assertion or limit has changed.
