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

Seed 601834 of `TestDisasters` was the simulation's fault too. Its election timer fired at one tick in seven with no upper bound, and there it took 8 s. Raft's fires within twice the timeout, and now so does this one.
The check and its 20 s are unchanged. Seed 507618 no longer draws the run that failed. In both, the override itself took over 11 s, since each survey waits up to 8 s for the node that is gone.

## What held

- On real processes, with three voters and with five, a node without a vote wrote through 114 restarts, in which each voter stopped with a chance of three in four. Each had a frozen second process of one voter, and up to five kills, partitions, wakings or moves of the address in the next two seconds.
  With bug 257 mended all of them ended, the slowest in 22 s on a very busy machine, and all 660 writes were kept.
- Before any fix, 6,000 new seeds each of `TestTwins` and `TestSeeds` passed.
- By reading, two majorities cannot start different clusters: a voter stays ready from before its last question until it starts, and each of two would have to have asked after the other.
- By reading, `receiveSnapshot` does not check the cluster's id. But a leader sends one only to a member that has answered it, and what it holds is committed.
- What 51b61273 stored still goes on, which begins with a cold start.
- A lower retention, the editions of bug 161, bugs 198, 229 and 230, and a resume beside a running cluster were read, and nothing new was found. A witness forgets by the new count, but only rounds that it will not sign again.

## What is left

All but the last are by reading.

- A member that is cut off from Raft, but still answers, while every other voter that it knows of is replaced, asks only those whether to leave. A cold start would then wait until it is restarted.
- `key confirm` with the right restore and a mistyped, lower first round replaces the authority's note. Another restore could then be confirmed with the first one's round. To keep the highest would let one mistyped high number bar every later restore.
- The limits under bugs 251, 252 and 257.
- `TestSeeds` acknowledges 31,364 writes, against 39,494 before the new cluster. Neither fix here wins that back. Why was not studied.
