# Bug 513: `status --reread` does not read a node's notes or orders

Status: fixed.

**Who found it.** An independent tester of the operator's tools, on real processes.

**How it showed.** With a node's witnessed receipts and its orders corrupt, the command called it safe to take a disk away. Only a restart found the damage.

**The cause.** Notes were read only at the start.

**The fix.** A process keeps the bytes of each note on which a promise rests. A reread compares the file with those, reports damage, and writes the note again. It leaves out the notes whose loss costs only time, such as the letters, and does not bring back a deleted one.

**The test** is `a-reread-mends-notes` in `TestRecovery`.

**The cost** is a copy of those notes in memory.
