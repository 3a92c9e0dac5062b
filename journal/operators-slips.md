# An operator's slips that lost data

Three commands reported success and lost something. All were found by running the guides as a new operator would.

## A lower retention

`settings --retain-rounds 1`, typed for 12, expired every older result within a second, and said "The new settings apply from round 6".

| option | verdict |
| --- | --- |
| Say the truth, and keep deleting at once | A message is no fix for a loss |
| Ask first | Scripts cannot be asked, so they would still lose data, or break |
| Delete a day later | The rules have no clock, and must not get one |
| Let each round expire by the count that it opened with, in any order | Round 6 would go before round 2. Backups, drains and the proof of an expiry all assume the oldest goes first |
| **The same, but still the oldest first** | Chosen. Nothing that had opened goes sooner than it would have, so the slip can be taken back for as many rounds as were retained |

The cost is that a lower count frees no disk at once. `--expire-now` does, and needs the count beside it. The policy works the former counts out
from the chain of orders, so nothing new is stored. A stored chain with an old lowering replays to a longer retention for rounds that are gone already, which changes nothing.

What is left: the proof that lets a node delete files still goes by the new count. So a compromised node that deletes a round's record can bring forward a deletion that an operator has ordered.

## An address as a folder

`backup --out s3://backups/federation` made a local folder `s3:`. `export`, `fetch`, `deal` and the others did the same, so one check at the root
now covers every `--out`, `--dir` and `--state-dir`. It also knows the forms of scp, rclone and restic. A local name with a colon needs `./`, as with scp.

## A disk that is not mounted

A backup to the bare mount point began afresh, with only the retained rounds, on the wrong disk.

| option | verdict |
| --- | --- |
| A new backup always needs a flag | Safe, but breaks every script that the guide gave |
| Never make the folder above | Kept. It misses the usual case, in which the mount point exists and is empty |
| Compare device numbers | They change between boots, and say nothing of a mistyped path |
| **The kit remembers where it has backed up** | Chosen. A kit that can remember nothing needs `--new` for its first backup |

[An attack](attack-on-the-ledger.md) added a host's number, and a folder above that has had a backup and is empty.

A job whose writable state folder is thrown away after each run remembers nothing. So each node now keeps the same hashes in a note of its own (`internal/node/backups`).
The ledger would have needed a new kind of record, which one node could delete. The kit's memory stays, because it outlasts a restore and the nodes' does not.
