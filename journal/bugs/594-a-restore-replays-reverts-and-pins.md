# Bug 594: a restore replays reverts and pins without the rounds between them

Status: fixed.

An independent tester of the operator's tools found it at 52238234, in three forms. They are a wrong answer, a loss and a broken promise.

**The steps.** A revert that had been taken back, to a round which the backup lacks, was repeated, and the second revert was passed over in silence. A pin was repeated with the tag of a snapshot that the backup lacks, and kept nothing. A revert and an unpin that had six rounds between them were repeated one after the other, and the nodes deleted the model.

**The cause.** The restore gave each lost order again, although those orders name rounds and snapshots that were lost with them.

**The fix.** `intent.Meant` works out the base, the pins, the members and the settings that the operators last meant. The restore makes that state, reads it back, and lists what it has left out. The rehearsal fails wherever that would keep a restore from resuming, as lost terms do. [The decision](../restore-to-a-state.md) has the rules.

**The test.** `TestRandomRestores`, and `TestRecovery/what-the-operators-last-meant`.

**The cost.** After any lost revert, banks train from a round of the backup, and cannot go on from a good round that only they have.

**The attack.** An independent tester of the fixes tried lost pins, retentions and reverts, three restores from one backup, and a kit that had not seen an approval. All held, but for a model with no round in the backup, which bug 593 tells.
