# Small training steps, and the default tolerance

**Problem.** An independent check of 6ec6afc added 1e-4 to every weight in each of twenty rounds. The weights should have moved by 2e-3.
They moved by 6e-4 in `compact` and by 1.7e-6 in `standard`. Every round was within its tolerance of 1e-3, but output was rounded to a fixed grid of
2^-11. A model that starts a round on the grid and moves by less than half a step is rounded back to where it was, every time.
We had promised a bound on the error, and never asked whether its mean was zero.

**Removing the bias.** The grid was there to keep the key out of the output ([key-recovery.md](key-recovery.md)).

- The [new compact format](one-time-keys.md) needs no grid. All that it rounds is uniformly distributed, so its error has a mean of zero.
- `standard` must still round: from exact output our test recovers the whole key. Each value's grid is now shifted by its own secret offset,
  which all banks derive alike. The error is then uniform whatever the value is, and no larger than before. Rounding up or down at random
  would also have removed the bias, but doubles the worst case.

One thing is lost: a value such as 0 or 0.5 no longer comes back exactly, so a frozen layer should not be shared.

**Choosing the default.** Without a bias, the errors of many rounds still add up as a random walk. These are twenty rounds of +1e-4 on 5 million
weights, with three banks of weight 1 under caps that add up to 8 million:
`go test ./internal/bank/ckks -run SmallSteps -v -parameters 5000000`. In every row the mean weight moved by 2.000e-3. The aim is that each
one is within 5% of that, which is 1e-4.

| | profile | the worst weight is off by | up, MB | down, MB |
| --- | --- | --- | --- | --- |
| whole models, tolerance 1e-3 | compact | 5.8e-3 | 23.1 | 10.0 |
| | standard | 3.4e-3 | 200.2 | 33.8 |
| **whole models, tolerance 1e-5** | compact | 5.0e-5 | 27.5 | 13.8 |
| | standard | 2.9e-5 | 200.2 | 42.5 |
| differences, under a bound of 0.08 | compact | 5.6e-5 | 23.1 | 10.0 |
| | standard | 2.8e-5 | 200.2 | 33.8 |

Differences are as precise for fewer bytes, since only the ratio of the bound to the tolerance costs bits. But they need a bound on a
step, which nobody knows before training starts. And a bank that has missed a round can then catch up only by adding every round
since, and not at all once one of those has expired. A default has to work without thought, so it is whole models at 1e-5. That costs about seven bits a
parameter each way in `compact`. A federation that wants those back can send differences under a small bound, and `sealedsum plan` shows the price of
each tolerance. Above a bound of 8 the default grows with the bound, because float32 itself cannot do better.

To hold a total weight of 2^32 at the finer tolerance, the planner for `standard` now gives up some of its slack when it must.
