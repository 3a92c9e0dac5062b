# A million seeds

## The problem

[The simulation](simulation.md) had run about 10,000 seeds at a time, and passed. A bug that needs five rare things in a row may show once in 100,000.
So before the release it ran on 12 virtual machines of 8 cores. We expected it to pass again. **It failed about once in 7,000 seeds.**

## The runs

| code | kind of seed | seeds | failed |
| --- | --- | ---: | ---: |
| cae3117 | faults | 335,250 | 49, and one panic of the simulation itself |
| about 69d97ce | faults; 197,000 of these seeds had run before | 350,000 | 0 |
| the same | with key holders | 24,000 | 0 |
| the same | liars | 8,000, and an unfinished run | 3 |
| ac83989 | liars | 21,000 | at least 11 |
| 0f121b2 | faults | 255,500 | 1 |
| the same | with key holders | 8,000 | 0 |
| the same | with runs of pieces | 675 | 0 |
| the same | liars | 10,000 | 0 |
| 3b040d5, on one machine | faults | 200,000 | 0 |
| aababc9, whose Go programs are the release's | faults | 15,000 | 0 |

That is 1,227,425 runs, of 1,030,425 different seeds. **Only 15,000 ran on the very last code.** The 474,175 from 0f121b2 and 3b040d5 ran the same node, apart from
the reading of an order and, for 0f121b2, one refusal with key holders.
No seed had a wrong sum published or accepted, and none lost an update within the promises.

## What was wrong in the product

| seed | what happened | mend |
| --- | --- | --- |
| 2402005 | A node deleted the only partial sum that two nodes agreed on, because it had stored a newer one since it looked. | It names the sum that it looked at (abc3a0a). |
| 2603727 | A bank knew only one node, which could not join and so named no others. | Such a node names those that it knows (78472c9). |
| liars 2207377, 4002343 | A forged head said that the latest round was 2^64 - 1, and every node counted rounds for ever. | A head whose latest round has not opened is refused. A liar that forges both numbers can still do it. |
| liars 2201083, 2300188 | With a lag, one node got a bank's update into two sums. | [The fourth attack](fourth-attack.md) and [the fifth](fifth-attack.md). Eight more seeds failed in that way before those mends. We did not replay them, and none of 10,000 did afterwards. |

## What was wrong in the simulation

Most failures were the oracle's. Each time we first asked whether any node or client could have done better, and changed the oracle only if none could.
[An independent check](changed-fault-tests.md) planted a bug behind each new excuse, and narrowed two of them. We replayed 29 of the first 49 failures, and the others had the same messages.

| the oracle complained that | but |
| --- | --- |
| a round closed early with one wrong clock | a second clock had jumped between its node's start and its reading of when the round opened. |
| a receipt had only one copy | the other had rotted after its node read it, and before that node joined. |
| a node deleted a sum although it knew that the next was damaged | it found the damage while the removal was already under way. |
| a drain took away one of two copies | the receipt came after that node had given up the shard, and rested on two others, of which a fault took one. |
| a bank made no progress | every node that it knew was lost, paused for good or without a network. It needs a new kit, as the guide says. |
| a round made no progress (5305253) | nine of twelve machines were lost, and the simulated operator sent its order to a lost one ten times running. |
| a client grew without bound (liars 4001027, 4401915) | the oracle's own last reader opened thirty clients in one turn, after its time was up. |

## What is left

- **Seeds with runs of pieces are dear.** Each takes about 10 s of a core, and a process may grow to 7 GB. Of 800, 125 were not finished, because the machine ran out of memory.
- **Nodes panicked on a forged ledger 1,548 times in the last 10,000 seeds with liars.** That is excused, since one node may stop the service, and `SECURITY.md` says so.
- **A liars' seed does not always replay.** On an overloaded machine, seed 6 had another trace in about one run of a hundred, and so failed `TestLiarsSeedsReplay` once. We have not found the cause.
  It did not come back in over 600 further runs of that seed under load. We did close one way for the collector to reorder goroutines: the cleanups of Go's cache of signing keys
  took its locks from outside the simulation. Nothing shows that this was the cause.
  [A way for preemption to reorder them](one-queue.md#failures-by-chance) has since been found and closed.
- Liars take about 1.5 s of a core each, so they are only 3% of the seeds. They found the worst bug.
