# Bug 502: A node exits for a fault that passes

Status: fixed.

An independent reader of the known failures listed these (K37 and K100). A node exited, and stayed away unless a service manager started it, in three cases:

- It could not write its ledger. It now replaces its process, as it already did when the disk still took writes, and the new one waits for the disk.
- It had run on through an override or a restore. It now replaces its process too.
- It started while its clock was beyond its certificate's end. It now says so and tries again every second, so it also takes up a renewal as soon as one is in its kit or at another node.

The tests are `TestANodeThatCouldNotWriteItsLedgerForAWhileComesBackByItself` and `TestANodeThatStartsBeyondItsCertificatesEndComesUpOnceThatIsMended`. The second case has no test on real processes.

The cost is that a node with an expired certificate shows as a process that runs and does not answer, and no longer as one that fails.

A node still exits if its ledger's revisions go back, which takes a lying node or an old copy of the whole ledger. A start also still fails on a read-only data folder.
