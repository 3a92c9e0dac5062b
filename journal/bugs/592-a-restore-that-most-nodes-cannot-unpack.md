# Bug 592: After a restore that most nodes could not unpack, the advice is to override

Status: fixed.

The check of the promises found it at ab74ca6c, in run 981105. It is outside the fault model, since four disks of five were empty and an operator accepted a loss. The backup is never harmed.

**The steps.** Every node is lost, and a backup is restored onto five empty ones. The disks of four are full just as they unpack it. Those log "cannot restore from the backup that it was sent", and go on as empty nodes. The fifth has restored.
All five then say that four "have lost their logs", and advise an override with `--first-round`. The status advises `recover`. None says that a restore has failed.

**If the operator follows that advice**, the four found an empty ledger, and do not take the fifth's. That node exits with "another founder was given another backup".
In the run, the added models were then gone, two rounds of the backup were called `abandoned`, and the open round refused every bank as `wrong_key`. No round published.
The script's first round was also lower than the restore's, which the authority could not know, since `dev restore` does not ask it.

**The remedy** is to make room, and give the same `sealedsum restore` again. We tried that once, with a limit on the size of files that began when each node had its word.
The first `restore` failed as `unavailable`, and quoted the same advice. The second succeeded, the backup's last round was right, and a new round published. We did not try a second restore after the override.

**The cause.** The voters took a restore that most of them lacked for a ledger that had lost its disks.

**The fix.** If the newest log is a restore's first, and too many voters lack it, the nodes and the status say to finish the restore, and `sealedsum recover` refuses with the same words.
Such a log has nothing that the backup lacks, so an override could only do worse.
**`sealedsumd override` on a node's own machine is still accepted, and still does the harm.** A tester gave it at all five nodes, with a first round above the restore's. The four again went on without the restored log, and its node exited.
While a voter is silent, the advice is still to start it or to override, since it may have a ledger that has run.

**The tests** are `TestARestoreThatMostVotersLackIsToBeFinished`, and on real processes the case `nodes-that-could-not-unpack-a-backup-do-not-advise-an-override` in `lab/promises`.
