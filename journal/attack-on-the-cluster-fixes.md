# An attack on the fixes of the cluster's known losses

The tester was a model that wrote none of the code, so this is no outside audit. It ran real processes of commit 78455c7b for half an hour, on four cores of a machine whose load was mostly near 200.
Each case ran once unless a number is given, so a pass says little about a race. No run gave a wrong average, or published a round without one of its receipts.

## What it found

| find | what happened | state |
| --- | --- | --- |
| Two of four voters are revoked at the same moment | Both orders were taken, and the other two nodes had no quorum. It showed in one run of two | [Fixed](bugs/229-two-revocations-back-to-back.md#on-four-nodes). The tester's script then passed 12 runs of 12, with the load near 60 |
| The ledger has stopped in that state | `recover --gone` refused the revoked node's name, while the status said that the others wait for that node | Open. The status advises `sealedsumd override`, which nobody has tried there |
| A bank is revoked, and the quorum of a summed model needs it | `revoke` needed no flag, and the round's four receipts had to be given up. The changelog had said that no expulsion costs a receipt unasked | [Open](bugs/44-expelled-key.md#a-quorum-that-needs-the-revoked-bank) |
| Two changed tests had become weaker | See the verdicts on [the restore's kills](checked-tests/operators-orders.md#the-verdict) and [the rolling upgrade](checked-tests/typed-text-and-upgrades.md#the-verdict) | Both were mended |

## What held

| fix | what was tried | what happened |
| --- | --- | --- |
| Four voters | Two disks were lost just after receipts: with no other fault, after a restart, after the leader's restart, with a cut link, beside a dead node and beside a paused one | All six rounds were whole. The first four needed no operator, and the last two needed `--missed-nothing` |
| Four voters | A kill and then a revocation, the reverse, a pause and a revocation, a drain with a lost disk, and two lost disks just after a drain from five | The open round and the one before were whole, with no operator |
| A drain below five | One of six nodes was revoked, and another drained | It was refused without `--yes` |
| The third log | On three nodes two disks were lost, with and without a cut link | `--missed-nothing` kept every receipt |
| Expulsions | Seven with five models, while banks began to submit to empty rounds, two of them with a node killed. Five more just after a receipt, on nine nodes with groups | `publish` abandoned no round in which a bank had a receipt |
| Safe disks | Two copies of manifests, consents, sums and results were flipped, cut or deleted, in two models. One node was paused | Each was mended before the status said safe, with or without `--reread`. With the pause it said no |
| Permits | `recover` with none, with the plan, with one for another round, and with edited, cut and empty files. `override` with the first three | All were refused, and the right permit worked |
| Zones of 6, 2 and 1 | Three rounds of two models with groups, while two nodes of the small zones died | No published file lay in one zone only |
| Damaged indexes | 24 cases in the folders of two models, and 9 in an encrypted backup's catalogues, each followed by two backups with `--keep` and an audit of each model | All passed but three, in which the first model's index or the only catalogue was deleted. The command then asks for `--new`, as it does for a disk that is not mounted |

A safe status does not mean that a node's own notes were read. Damage to `covering`, `opening`, `acquaintances` and `witnessed` was still on the disk afterwards. What a restart then does was not tried.

## The earlier testers' scripts

All ten scripts of the cluster's known losses passed unchanged, and so did those of the unconfirmed update and of a fetch's wait. The slow site and the flapping node failed, as is known.

Of the 65 older scripts on receipts, orders, backups and stopped rounds, only 22 ended in the time, and all of those passed. The tester stopped the one on an unreadable disk after five minutes, with no verdict.
The rest were not finished. They include those on backups, migrations, overload and full disks, and most on lost sites.

## Do the promises say less?

No row of `lab/promises/promises.md` says less, and two are new. Its list of what was given up has one more line, since four nodes now stop when two fail at once.

The guarantees have four new limits. Those cases were known issues before, so the product does no worse, but they are now exceptions and no longer bugs to be fixed. Three sentences allow more than that page did:

- A voter of three counts as away once its log has been behind for 20 s, although it answers.
- The exception for five voters was two snapshots from before a growth, with none of the newer nodes running. It now also covers newer nodes that are cut off or very slow.
- One zone may hold two of a shard's replicas.

## What was not tried

Power cuts, key holders, models of differences and their snapshots, corrupt pieces, a damaged catalogue on S3, a permit that has expired or is another federation's, a compromised node, and `round abandon` after the ledger has gone back.
The race between a receipt and the abandoning of an empty round, which [its author describes](bugs/44-expelled-key.md#the-key-waits-for-the-open-rounds), did not show.
