# Bug 613: A miscounted sum counts as the third copy

Status: fixed.

A reader of changed tests suspected it, and so did an independent reviewer of 0.1.0. `TestFingerprintStopsMiscounts` had been changed to push every third piece, which avoided it.

**How it showed.** In the simulation, with a miscount planted in every replica and their own check of it switched off, a bank got its receipt on a sum that had its update twice. No real run has shown it.
The round would not have published. But after two lost disks, only the wrong sum would have been left of that update.

**The cause.** The deletion of pieces and the publication compared the sums' fingerprints with the entries'. The mark, and a replica's statement to a bank, wanted only that two nodes had signed the sum.

**The fix.** All of those but the publication now ask `CheckedSums` in `rules/partial.go`. If the agreed sums are wrong, the entries stay pending, and the status says why.

**The tests.** `TestFingerprintStopsMiscounts` plays each seed both ways again. `TestAMiscountedSumIsNoCopy` and the scenario `pending.txt` are quick.
The oracle's `checkMarks` again checks every entry when it becomes saved, and one with three acks at its commit too.

**The cost.** A mark, and each replica once for each checkpoint, adds up one fingerprint for each entry and each shard. A sum counts only once every shard has one, as the mark already required.

**The attack.** An independent tester only read the change, since a miscount needs a changed program. Its runs under load showed no stall from the check.
