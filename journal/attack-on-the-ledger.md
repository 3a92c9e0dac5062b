# An attack on the fixes in the ledger and the restore

A model that wrote none of it attacked [the new cluster after a stop](new-cluster-after-a-stop.md), the restore, and [the operators' slips](operators-slips.md). It found no loss and no wrong answer.
It found three ways in which the ledger stopped for good inside the fault model, and three slips that still passed. The verdicts on the tests are [apart](checked-tests/new-cluster-and-restores.md).

## What broke

| what | now |
| --- | --- |
| [A learner that has missed its promotion holds up a cold start](bugs/250-a-learner-holds-up-a-cold-start.md) | mended |
| [Voters that were only split give up their cluster](bugs/251-a-split-makes-voters-give-up-their-cluster.md) | mended |
| [Voters that reach different processes of one node never agree](bugs/257-voters-reach-different-processes.md) | mended |
| [A resume keeps the key of a bank that came and went after the backup](bugs/252-a-bank-that-came-and-went-after-the-backup.md) | mended |
| `backup --out 127.0.0.1:backups` wrote a local folder and reported success | refused, and so are `olga@[::1]:/x` and rclone's `:s3:x` |
| A job that names each backup by its date, under a mount point, never meets a path that its kit remembers | refused if the folder above has had a backup, and is empty |

The first two stops lay in the rule by which a running member leaves its cluster. The argument for the new cluster is about safety, for which leaving is always right, and the older scenarios heal every fault and revive every node before they check.

A wrong guess: with bug 250 mended, 36 of 150 seeds of the new scenario still stood still. The simulation never ticked a learner's clock, so a learner refused its vote for ever, which etcd's does not. With the tick, 400 of 400 passed.
