# Bug 564: The rehearsal fails a good backup if a key was published while it ran

Status: fixed.

An independent tester of the operator's tools published a key while a backup of two models ran. The audit passed and the real restore worked, but `restore --rehearse` failed.

**The cause.** Each model is saved when its turn comes, so only the added one had the new key. The rehearsal confirmed the first model's key for both.

**The fix.** It confirms each model's own key, since only the real authority has the file that would move them to one. `TestARehearsalPassesABackupWhoseModelsHaveDifferentKeys` failed before, and the tester's case passes.
