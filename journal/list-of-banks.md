# What a bank downloads besides the low bits

## The problem

In `network-training.toml` a bank downloaded 5.25 to 5.27 MB, and the target is 5.2. The low bits are 5.005 MB, so 195 kB are left for everything else.
The list of 9,670 banks took 166 kB of that. And a bank that left a late replica threw away what it had of the shard, which has 556 kB.

## Options

The sizes are those of the workload's own names and weights.

| the list | kB | verdict |
| --- | ---: | --- |
| as it was, with each bank's name, weight and nonce together | 166 | |
| the same in gzip | 154 | The random nonces come between the bytes that would compress. |
| **all names, then all weights, then all nonces, in gzip** | 134 | Chosen. The best level of gzip saves only 0.2 kB more. |
| the nonces alone | 116 | No coding can go below this. A shorter nonce would change the encryption, and was not tried. |

The compression is HTTP's own, so hashes and stored files know nothing of it, and a client need not ask for it. A node compresses a round's manifest once, and only from
2,000 banks on. It may lie, so a bank stops decompressing at 64 MiB, which is the limit of any other answer.

**A bank now asks the next replica only for the rest of a shard**, with a `Range` header. The rule for when it leaves a replica has not changed. If the joined shard has the
wrong hash, either replica may have lied, so the bank asks the second for the whole before it blames that one.

## The result

One round of that workload, with all 10,000 banks but a model of one shard, ran on nine nodes on one machine. Both runs passed their checks.

| | e388423 | cae3117 |
| --- | ---: | ---: |
| bytes that a bank received besides the aggregate | 173,089 | 140,199 |

That alone would take the runs above to between 5.21 and 5.24 MB. **With `Range` too, runs at full size on 24 and 40 nodes had 5.16 MB**, at 0f121b2. Those runs had 72 to 90 kB
that this one does not account for. Some of it is the vouchers, acks and placements of more shards and nodes, and we think that most of it was abandoned shards.

## What no test shows

No test has a real cluster of 2,000 banks. The Go tests pass a list of 10,000 from the node's handler to the bank's call, and the second client in Python is tested only on gzip
that it made itself. Both clients are tested on ranges.
