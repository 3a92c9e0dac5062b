# Bug 306: Pruning deletes the last backup of a removed model

Status: mended.

**How it showed.** With S3 or `--encrypt-to`, `backup --keep` deleted every old backup that had a model which was since removed. Those were the only copies of its rounds.

**The cause.** Pruning keeps an old backup that is better than the newer ones in some model, but it looked only at the models of the newest.

**The fix.** It looks at the models of the old one. `--keep 6m` meant six minutes, which would cost as much to somebody who meant months, and is now refused.

**The test** is the case "a removed model" in `admin/archive`.
