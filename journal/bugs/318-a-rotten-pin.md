# Bug 318: `--reread` says safe though the snapshot's pin is corrupt

Status: fixed.

An independent tester of leads that came from reading found it (leads 4). With the pin corrupt at two running keepers, the status called the third disk safe to take away, and the model was lost.

**Cause.** A keeper read its pin once in a process.

**Fix.** Each pass reads it, and writes it again from memory if it is bad. If that fails, the node is unfinished, and its copy does not count as sound.

**Test.** `TestARottenPinIsWrittenAgain`. **Cost.** One small read every 2 s.
