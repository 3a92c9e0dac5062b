# Exact sums

## The problem

A new user needed counts, and found only an average. They cast their counts to float32, sent them with a weight of 1, and multiplied the
result by the number of banks. A count of 21.9 million came back wrong by 372, and a finer tolerance was refused, because float32 has 24 bits.
They also needed `model accept` at every bank, and a least weight above 1 forbade the trick.

## The options

Only the last was built. The others fail on paper.

| option | why not |
| --- | --- |
| Split a number into small digits, and average each | Banks would learn the sum of each digit before the carries, which says how a total is split. A top digit of 1 shows that some bank is large. |
| A scheme for integers, such as BFV | A second scheme for the nodes, the holders and the second client, to do what adding already does. |
| The `standard` profile | Its download needs a mask about 8 bits wider than the body, and neither may exceed 46. Values in slots also spread each coefficient's rounding over all of them. |
| `compact` at its widest, and round the total | Chosen. Nodes do the same arithmetic as for an average. |

## The arithmetic

Banks encrypt modulo about 2^61. Let totals reach ±T, so that the scale is 2^60/T. A total is exact if its error is below a half.

| term | size, in units of the total | at T = 2^44 |
| --- | --- | --- |
| the download, rounded to 46 bits | T/2^46, for certain | 0.25 |
| each upload's noise, of at most 96, and its rounding to a 56-bit prime, of at most 16 | 112·n/scale for certain, or about 100·√n/scale in all but 2^-40 of rounds | 0.05 for 1,023 banks |
| float64, in decrypting | 8·T/2^53 | 0.016 |
| encoding | none, since the scale is a power of two | 0 |

So the download decides, up to about 16,000 banks, and T is 2^44. Beyond that the planner halves T. A bank's bound is T over the number
of banks, which is rounded up to a power of two that leaves room for the roster to double.

The certain bound on the noise alone would not do: it grows with n and not √n, and would leave 10,000 banks with values of about 2^22. The averages
already rely on the probable one.

`TestTotalsAreExactUpToTheMostBanksThatAPlanTakes` encrypts for up to 16,368 banks, all at both extremes in some cells, and every total is exact.

## Three smaller choices

- **One format for all sums.** A smaller bound would save a few bytes a value, in models of some thousands of values. It would also give one operator
  a probe: plan for a bound of 100, and see which banks stay away. So the planner chooses the bound, and a bank refuses any below 2^24.
- **No consent.** A bank consents to a bound because it limits how far another bank can move its model, and to a tolerance because that is error. A sum
  has no error, and a bank's own program decides what it sends to one.
- **Weights of 1 in the roster**, and not a weight that the client hides. The one change in the nodes' rules is that a summed model's copy of the
  roster has caps of 1. The plan's existing `max_cap` keeps them there.

## A wrong guess

The first planner gave three banks a bound of 2^41, and then refused its own plan, because no bound may exceed 10^12. Small federations now get room for 31 banks.
