# Sending only the low bits

## The problem

With 10,000 banks on 40 nodes the added wait was 19.6 s, of which publishing took 1.2 s. The rest was 100 GB of download. A node's
processor time for a bank was within a factor of two of a plain file server's, so tuning could not halve the wait. Only fewer bytes could.

A compact coefficient is the value plus the key's part, modulo a power of two. A bank knows the key's part, and the last round tells it the value to within
a training step. So the top bits carry nothing that it does not know, and a node can drop them without a key.

## Options

| design | verdict |
| --- | --- |
| Banks send differences under a small bound | Not built. A bound that is too small clips, which spoils training with no error, and a bank that misses a round needs a way to catch up. |
| A code for outliers, so that the window can be narrower | Not built. On small real models it would save at most one bit with Adam, and three with SGD. |
| Each bank asks for as many bits as it thinks it needs | Not built. It would tune itself, but each request would tell the nodes the size of the last step, where the present design tells them one bit. |
| Store two files for each shard | Not built. Repair, backup, restore and drains would all have had to learn of them. |
| **Store the aggregate as before, vouch for the hashes of its two parts, and cut it in memory** | Chosen. Only the download knows of the parts. |

Three smaller choices follow from keeping the leak at one bit. The guess must be the round just before, or banks with different guesses would each tell a
different bit. A bank asks for all the high bits or none. And it asks only after it has tried every shard, so that the moment does not show which one missed.

The state folder promised to hold no plaintext, so the last average is kept encrypted. Sixteen bits a value are enough for a guess, which halves that file, and it is read and written one shard
at a time, so a fetch needs no second copy of the model in memory. Restoring and decrypting share one product with the mask.

## When the model always jumps

Workloads that draw fresh values in each round would pay an extra round trip in every round. A bank therefore stops guessing after two misses in a row, and starts again
when a step would have fitted. Stopping after one miss would have cost the whole download in the round after every jump.

## A wrong guess: the window

The first default left out 8 bits at any bound, which is a window of a 256th of the bound. We had reasoned from models with a bound of 8. Our own fraud example has a bound of 2, and
its window of 0.008 was too narrow in 29 rounds of 29. A step depends on the learning rate and the number of local steps, and not on the bound. The default window is now at least
1/32 from a bound of 0.5 up. No fixed window suits every federation, which is why a bank's status says what width would do.

## On real training

`benchmarks/training/low_bits.py` trains four models for 30 rounds through a local cluster of three nodes, with the default tolerance and window. The bytes are those that
`fetch` reports, and the last three columns are from a bank's status. Each row is one run at 65114a8. Every bank downloaded the same bytes in every round.

| model | bound | parameters | whole | mean of rounds 2 to 30 | saved | too narrow | low bits | would do |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the fraud example; 10 banks, 20 steps of AdamW | 2 | 25,792 | 71.7 kB | 50.2 kB | 30% | 0 of 29 | 14 of 20 | 14 |
| the same with `--large` | 2 | 4,947,132 | 12.4 MB | 8.67 MB | 30% | 0 of 29 | 14 of 20 | 11 |
| a perceptron on MNIST; 8 banks, 10 steps of SGD with momentum | 8 | 1,333,770 | 3.84 MB | 2.69 MB | 30% | 3 of 29 | 15 of 23 | 17 |
| a transformer on text; 8 banks, 10 steps of AdamW | 8 | 1,329,856 | 3.66 MB | 2.33 MB | 36% | 0 of 29 | 14 of 22 | 13 |

So the default saves about a third. With the width that the status names, the large fraud model would save 45% and the transformer 41%. The perceptron moved too far only at the start, in rounds
2 to 4. It downloaded everything in round 5 too, because it had stopped guessing. Its 17 bits would save only 26%, so the width that is never too narrow is not always the best one.

The small fraud model has no bit to spare. With the example's earlier data and the first default, which gave it 12 bits, it saved nothing and its status asked for 15. The large one, whose
learning rate is 17 times smaller, then saved 40%. These runs have 10 or 20 local steps, and ten times the step would cost 3.3 bits more.
