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

**The first fix** changed the advice only if no voter was silent. An independent reviewer of the known bugs showed at 52238234 that one dead node was enough: the status advised `recover --gone`, that command asked for `--first-round`, and the override then wrote a head into a ledger that the backup had not yet been written to. `sealedsumd override` did the same.

**The fix.** An override on a restore's first log can only finish that restore.

- It never acts with a first round, nor if the log is in doubt. The nodes and the status then say to run the restore again, whether or not a voter is silent.
- Giving up rounds refuses a ledger that has no head, so only a genesis writes the first.
- `recover --gone` needs no first round for what the kit saw before the restore, since that is the restore's to bring back. If the kit has seen the restored cluster run, it refuses.
- The same `restore` then goes on without the dead founder, once the restored ledger runs and fewer than three founders are silent.

**The tests** are `TestAnOverrideOnlyFinishesARestore`, `TestARestoreThatMostVotersLackIsToBeFinished`, and on real processes `a-node-dies-in-a-restore.txtar` and the case `nodes-that-could-not-unpack-a-backup-do-not-advise-an-override` in `lab/promises`.

**The cost.** If most voters die between a restore and its first election, the operator must plan a new restore, where an override was offered.
