# Statistics on top of exact sums

## The problem

Banks must scale their features alike before they train, and must score the model afterwards. Our own fraud example did both by pooling
the banks' rows in one process, which real banks cannot do. And a bank's metrics reached Flower's or FLARE's server in the clear.

The options below were weighed on paper, and only the chosen ones were built. `python/tests/test_statistics.py` holds each call to the pooled rows.

## One model for every question

A federation may have eight models, and only an operator can add one. So all questions share one vector of cells, and each takes a round.
That makes it possible for banks to answer different questions in one round, as when one restarts and begins again with its moments.

- A hash of the question goes in the first two cells. Their totals must be that hash times the number of banks.
- That check comes after decryption, which is too late for privacy. If unused cells were zero, the end of one bank's longer answer would be
  published as it is. So they are filled with noise.
- Fresh noise would have defeated the client's guard against sending the same values to a second round, which key holders rely on. So the noise
  is derived from the answer and a secret in the bank's state folder. A test covers this.
- A round in which the banks first agree on the question would double the time, and would not bind the banks that join only the second.

## Moments without knowing the range

A sum of squares must be sent as a whole number of some unit. In the credit data one column is mostly below 1 and reaches 50,708, and another reaches 3 million.

| option | why not |
| --- | --- |
| A fixed unit | It overflows for incomes, or rounds small features to nothing. |
| The caller gives each column's scale | They would have to guess at other banks' outliers, and a wrong guess fails at one bank while the others wait. |
| Send the sum in several units at once | That is summing digits separately, and shows how a total is split. |
| A first round counts the banks above each power of 256 | Chosen. It does tell the banks those counts, and the guide says so. |

It gives up at most 8 of the bound's bits. The test has columns from 1e-6 to 1e9, and the deviations agree to 1 part in 100,000.

## Quantiles by search

One histogram on a logarithmic grid would need a single round. For 1% precision from 1e-6 to 1e12 it has about 4,000 bins for each column, and
shows every outlier as a count of 1. A search over the bits of a float32 takes five rounds of 15 cells for each quantile, is precise to 0.05%, and
shows counts only on the way to the quantiles that were asked for.

## A slow bank in a training loop

The first design scored in whichever round was open. On paper, a bank that is slow to score finds the next round open, and waits in it until the others
have trained again. By then it has missed that round of training, and it is late for the next scores too. So `Scoring` picks its round before the bank
submits its update, and a bank that finds that round closed only reads the result.

## Boosted trees

The example takes a round for each level of each tree, so the time of a small round decides whether it is practical: about half a second with ten banks
and three nodes on two busy cores. It came within 0.0004 to 0.0010 of XGBoost's AUC on the pooled rows, over three seeds. Gradients are rounded for each
row, and not for each bin, so a node's total is the same whichever feature it is read from.

## Metrics in the frameworks

Flower's simulator may run one bank after another, so a bank that waited for the others' metrics would wait for ever. There the banks only send, and the
strategy then asks for the averages in one more message. FLARE's FedAvg has no second task to ask with. Reporting one round late would lose the last round's
metrics and delay `stop_cond`, so there each site waits.

Without a summed model the metrics are dropped, and not sent as before. That breaks apps which read them, but a leak should not be the default.
