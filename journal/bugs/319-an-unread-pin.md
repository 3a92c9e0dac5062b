# Bug 319: one failed read hides the last snapshot

Status: fixed.

An independent tester of leads that came from reading found it (leads 5). After one failed read of its pin, a keeper said that it had no snapshot, and a drain took the last copy away.

**Cause.** A failed read counted as an absent file, for the life of the process.

**Fix.** The keeper reads again at each turn. Until the disk answers, it says `unknown`, which other nodes, banks and backups count as silence. It deletes nothing, and takes only a snapshot that leads to the model.
The keeper also did nothing while no round was open, as after a restore or an abandonment, so a drain did not wait for it then. It now goes by the model's settings.

**Test.** `TestADrainWaitsForAPinThatCannotBeRead`. **Cost.** A drain waits while a pin cannot be read.
