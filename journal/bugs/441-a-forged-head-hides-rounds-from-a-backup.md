# Bug 441: A forged ledger hides rounds from a backup

Status: partly fixed.

**Who found it.** The sixth attack, by a model, from reading. It is K18 in the list of known bugs.

**How it showed.** A node set the head back by one round. The backup succeeded without that round.

**The cause.** A backup takes the ledger from two nodes, but both only repeated it.

**The fix.** It first takes [a tip that two nodes have checked](../two-words.md) against their own memory, and accepts no ledger with fewer rounds. If the head is forged, it fails and says so.

**What is left.** Nobody signs the rest of the ledger. By reading, a forger can still spoil a record so that the backup cannot be restored, or write that the cluster was restored to an earlier round.

**The test** is `TestAForgedHeadHidesNoRoundFromABackup`. `TestAForgedRestoreHidesNoRoundFromABackup` shows the forged restore, and is expected to fail.

**The cost** is two small calls for each model.
