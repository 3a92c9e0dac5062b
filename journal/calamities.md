# Calamities in the fault campaign

## The problem

The campaign had stayed within what a cluster can survive, and so it missed bugs 2 to 6. It also refused to mix restores with letters, orders, models or disasters.

## What it does now

`--calamities` adds the faults that were withheld. `lab/campaign/calamities.go` describes each, and [the guarantees](../docs/guarantees.md#checking-a-cluster-yourself) list them.
An operator reads `/readyz`, and gives up rounds only if a node keeps asking for that, or as a needless override. With five voters, two old disks must need no operator. Each bank that had a receipt then sends another update,
which shows whether the ledger still has the first. The record excuses only the rounds that the operator gave up, and a round whose pieces the status calls lost after two disks went at once.

No order is given while writes are being lost, so the campaign does not test the putting back of orders. It has no wrong clocks, no rot at a key holder, and no calamity in the middle of a drain.
Its restores keep the nodes' keys and addresses. CI runs no calamity, since they take minutes on a starved machine: `go test ./lab/campaign -run Calamities -calamities` strikes each once.

## Can it fail?

Each fix was taken out of package `recovery` as in the voters' simulation, and the campaign was told with `--only` what to strike. The later mends stayed in.

| bug | seed | nodes | calamity | what the checks found |
| --- | --- | --- | --- | --- |
| 2 | 35112, 35122 | 3 | a restore, and then one old disk | `recovers`: the cluster did not become whole again. No wrong answer. Seed 35102, which had an override but no restore, found nothing |
| 3 | 35103 | 5 | `last-witness` | `refused`, `one-history`: a bank got a second receipt |
| 4 | 35104 | 3 | `lost-majority` | `reads-in-order`, `one-history`: the latest round went back |
| 5 | 35105 | 3 | `hasty-override` | `saved`, `recovers`: a round with receipts never published |
| 6 | 35106 | 3 | `gone-majority` | `reads-in-order`, `one-history`: the latest round went back |

Bugs 3 to 6 were planted before the last change to overrides, and both halves of bugs 2 and 4 together. Only the simulation has two restores with one first round, and finds each half by itself.

## The runs

Up to ten campaigns shared four cores, with their disks in memory. They had `--banks 6`, and `--parameters 9000` unless the table says otherwise. Some of the commits were later rebased.
The runs with no violation have 1,353 faults in 2,430 rounds: 674 with three nodes, 421 with five and 258 with seven.

| seed | commit | nodes | options | rounds | faults | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 35001 | a41acbc | 3 | `--duration 6m --calamities` | 77 | 59 | 0 |
| 35004 | a41acbc | 3 | `--duration 6m --calamities --restores --mail --second-model --disasters` | 108 | 43 | 0 |
| 35006 | a41acbc | 3 | `--duration 6m --calamities --restores --holders 4` | 78 | 56 | 0 |
| 35007 | a41acbc | 5 | `--duration 6m --calamities --restores --disasters` | 86 | 40 | 0 |
| 35012 | dae7b11 | 5 | `--duration 4m --calamities --only last-witness,lost-majority,usurper,hasty-override,old-disks` | 77 | 11 | 0 |
| 35013 | b85680a | 7 | `--duration 4m --calamities --group-banks 3 --only old-disks,last-witness,gone-majority,lost-majority,hasty-override` | 64 | 11 | 0 |
| 35031 | cc81e84 | 3 | `--duration 4m --calamities --only gone-majority,lost-majority,needless-override,last-witness,usurper,old-disks,hasty-override` | 96 | 18 | 0 |
| 35042 | 22fdec5 | 5 | `--parameters 4000 --calamities --duration 10m --disasters` | 186 | 96 | 0 |
| 35044 | 22fdec5 | 3 | `--parameters 4000 --calamities --duration 10m --restores --disasters` | 164 | 143 | 0 |
| 35045 | 22fdec5 | 5 | `--parameters 4000 --calamities --duration 10m --harsh` | 186 | 83 | 0 |
| 35051 | d333a46 | 3 | `--parameters 4000 --duration 5m --calamities --mail --only rotten-notes,rotten-notes,restore,rotten-notes,rotten-notes,long-outage` | 76 | 27 | 0 |
| 35061 | 7d699f9 | 3 | `--parameters 4000 --duration 6m --calamities --restores --mail --second-model --administer` | 143 | 33 | 0 |
| 35080 | 9982c9c | 3 | `--parameters 4000 --calamities --duration 2m --only replace,lost-majority` | 46 | 11 | 0 |
| 35041 | 9982c9c | 3 | `--parameters 4000 --calamities --duration 10m` | 130 | 126 | 0 |
| 35043 | 9982c9c | 7 | `--parameters 4000 --calamities --duration 10m --group-banks 3 --restores` | 166 | 114 | 0 |
| 35083 | 9982c9c | 5 | `--parameters 4000 --calamities --duration 10m --restores` | 183 | 125 | 0 |
| 35084 | 9982c9c | 3 | `--parameters 4000 --calamities --duration 10m --disasters` | 186 | 108 | 0 |
| 35085 | 9982c9c | 7 | `--parameters 4000 --calamities --duration 10m --disasters` | 196 | 107 | 0 |
| 35091 | 4c47537 | 3 | `--parameters 4000 --calamities --duration 4m --restores` | 63 | 50 | 0 |
| 35092 | 4c47537 | 7 | `--parameters 4000 --calamities --duration 4m` | 65 | 26 | 0 |
| 35093 | 4c47537 | 5 | `--parameters 4000 --calamities --duration 4m` | 54 | 66 | 0 |

The seven minutes of seed 77011, which had waited for a revoked bank, pass at 1833c2a with 189 rounds and 167 faults.

These runs failed, or were stopped. None had a wrong answer.

| seed | what happened | what was done |
| --- | --- | --- |
| 35002, 35003, 35013 | The campaign waited for a node that it had destroyed, or for nodes of different groups to reach one revision. | Mistakes of the campaign, mended. |
| 35005 | A `publish` of a new key to two models did not end in 150 s, while rounds took 10 s. | Probably starvation: stacks from later runs show it at a different step each time. Not proven. |
| 35005 again, 35021, 35022 | A bank asked for the key of a round that had been given up, and heard `round_closed`. | That is right, and [the check](checked-tests/campaign.md) now allows it. |
| 35043 | The operator listened to a node that said to wait for another. | It now listens to that other one. |
| 35041 | Two of three disks were empty, and their kits named dead nodes that had been marked as draining but not removed. Both waited beside a running ledger. | The runbook's answer is an override with `--gone` on such a node. The operator now gives it, as seed 35080 shows. |
| 35071 to 35073 | Stopped after two minutes, for those two changes. | |

Reading the admitted limits again gave [bug 101](bugs/101-read-only-kit-loses-its-renewal.md).
