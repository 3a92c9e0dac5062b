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

## An independent check, on later code

These had `--banks 6 --parameters 4000`, and up to six shared four cores and a busy disk. The 13 runs with no violation have 1,110 faults in 1,396 rounds. Commit 027a3c0 stands for its form before a rebase.

| seed | commit | nodes | options | rounds | faults | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 36001 | d313f4b | 3 | `--duration 8m --calamities --restores --mail --second-model --disasters` | 130 | 71 | 0 |
| 36002 | d313f4b | 5 | `--duration 8m --calamities --restores --disasters` | 114 | 93 | 0 |
| 36003 | d313f4b | 7 | `--duration 8m --calamities --group-banks 3` | 76 | 103 | 0 |
| 36004 | d313f4b | 3 | `--duration 8m --calamities --administer --mail --certificate-lifetime 90s` | 75 | 64 | 0 |
| 36005 | d313f4b | 3 | `--duration 8m --calamities --restores --holders 4 --harsh` | 82 | 94 | 0 |
| 36006 | d313f4b | 3 | `--duration 5m --holders 4 --harsh`, and rot at a holder | 29 | 145 | 0 |
| 36007 | d313f4b | 7 | `--group-banks 2 --duration 7m --calamities --administer --second-model --restores` | 38 | 14 | 8 |
| 36011 | 027a3c0 | 3 | `--duration 6m --mail --second-model`, and wrong clocks | 71 | 135 | 3 |
| 36012 | 027a3c0 | 5 | `--duration 6m --holders 4`, and wrong clocks | 70 | 203 | 0 |
| 36013 | 027a3c0 | 3 | `--duration 6m --calamities --restores --disasters`, and wrong clocks | 113 | 79 | 0 |
| 36021 | 00f08b3 | 7 | `--group-banks 2 --duration 7m --calamities --administer --mail --second-model --restores` | 273 | 82 | 0 |
| 36022 | 00f08b3 | 5 | `--duration 8m --calamities --mail --only gone-majority,lost-majority,needless-override,hasty-override,restore` | 107 | 40 | 0 |
| 36023 | 00f08b3 | 3 | `--duration 8m --calamities --disasters --mail --certificate-lifetime 3m` | 118 | 69 | 0 |
| 36031 | dca0689 | 7 | `--duration 4m --calamities --only gone-majority,needless-override,lost-majority,hasty-override` | 59 | 20 | 0 |
| 36032 | dca0689 | 3 | `--duration 4m --calamities --restores --disasters --mail --second-model` | 150 | 47 | 0 |

Neither failed run had a wrong answer.

- **36007** was the campaign's mistake. Without letters it gave new keys only to the first model, so after a restore the second was rightly refused its resumption. The campaign stopped there, in a round with receipts.
  It now refuses those options, and 36021 is the same with `--mail`.
- **36011** had nodes start while their clocks were 463 days ahead. They took their certificates for expired, and exited, which is within [the limits](../docs/guarantees.md#banks-and-operators). They came back once the clocks were right.

Two kinds of fault came from scripts outside the campaign, which still lacks them, and are not in the counts:

- **Wrong clocks.** The nodes were built on a patched package `time`, as in `clustertest/calendar.go`, but with a clock for each. One node at a time was wrong for 3 to 25 s, by 5 s up to two days, 55 times in all.
  In 36011 and 36012 a clock could also be two days behind, or 463 days ahead.
- **Rot at a holder.** One of four holders had a bit flipped in one of its newest files, or that file cut short, 233 times.

Single runs on real processes covered what the campaign does not. Each put all the ledgers back to an earlier state beside newer stores, and overrode with a first round. Then came new rounds, a backup, its audit and `status --reread`.

| what the override met | result |
| --- | --- |
| It lost a drain, the removal of that node, and an abandoned round. | The orders were put back. The node was listed again, and a second drain removed it. |
| It came in the middle of a drain, and lost the order to call that off. | The order was put back, but the node was still draining. The drain ended, and nothing was lost with that node's disk. |
| It lost a new key and its letters. | The orders were put back, and after `publish` the rounds went on under the new key. |
| It went back to a round that every disk had since deleted. | [Bug 132](bugs/132-lost-before-it-retired-stops-backups.md) |

An order that is put back changes the policy, and not the list of nodes, so give an order about a node again. Other cases gave bugs [126](bugs/126-voucher-lapses-after-a-renewal.md), [127](bugs/127-a-node-misses-its-renewal.md),
[131](bugs/131-a-node-sleeps-through-an-override.md) and [134](bugs/134-a-stolen-keys-word-outlives-it.md).
