# Mixed changes

Bugs 26 to 31 lay where two features meet, and each feature had been tested alone. So
`TestEveryAverageIsRightThroughMixedChanges`, in `cmd/sealedsum`, plays a random sequence of changes against three real nodes.

```sh
make python-package    # the test takes NumPy from .venv, and the package from python/src
go test ./cmd/sealedsum -run MixedChanges -timeout 0 -first-mix 101 -mixes 200
```

A seed fixes the sequence, and not the timing. CI runs seeds 1 to 4.

## What a seed does

It plays seven rounds with four banks. One is a Go program that keeps running, one is the Python loop that Flower and FLARE use,
and two use the command. `SharedBase` shares that loop's `Member` and `Rounds`, but its own code is not run here.

- **In each round** there may be new shapes, keys, bounds, tolerances and profiles, a suspended or enrolled bank, and a restarted node.
  The round may be abandoned after two uploads.
- **Between any two uploads**, all the nodes may be killed, or the Go or Python program may start again.
- **After a round** there may be a backup, or a restore that loses the rounds since one. The operator then repeats the lost orders.
- **Half the seeds have a summed model.** After each round its banks ask for moments, averages, a sum, a histogram, scores or quantiles.
  It gets new shapes, a lower bound, another roster and abandoned rounds, and only some banks hear of each change. Earlier answers are read again.
- **A quarter have four key holders** and a norm limit that changes with the bound. The command's banks then use `--clip`.

Every average that the command, Go or Python reads is held to its round's tolerance against rational arithmetic. So is the model that
the loop trains from, which must be its own last update after a round that was given up. Statistics are held against fractions of the pooled rows.
Any refusal fails the seed too, but for Go's of a layout that is out of date.

It has no lying party, no override, no expelled bank, and no restore after which the operator leaves an order out.

## With the fixes taken out

Each fix was taken out by hand, in a copy. For bug 31 the old unit was put into today's code.

| bug | what was taken out | seeds run | seeds that failed | how |
| --- | --- | --- | --- | --- |
| 26 | the refusal of a layout that the caller has not seen | 1, 2 | 2 | an average of -1.37 for 0.71 |
| 27 | reading the orders before values are refused, once the bank knows of any new shape | 1, 2 | 1 | a legal value is refused |
| 27 | reading the orders before `--clip` | 4, 6, 84 | 84 | a norm of 2,327 is clipped to 400, which the later check in `Submit` refuses |
| 30 | a reshaped model takes a new key's limits | 1, 2 | 1 | a legal value is refused |
| 30 | a new shape starts from the present plan | 1, 2 | 2 | an error of 1.7e-4, with a tolerance of 5e-5 |
| 31 | a unit that no bound changes | 3, 7 | 3, 7 | a mean of 0.199 for 0.257 |
| 31 | trying again with the round's own shape and bound | 7 | 7 | a legal answer is refused |

Seed 84 was chosen for its sequence. That fault needs key holders and a new shape that only raises the limits, which two of the first 300 seeds
have. In CI the script `clip-uses-the-limit-of-the-round` covers it.

## What it found

Of seeds 1 to 24, six failed with a wrong average. All were [bug 98](bugs/98-clipped-to-the-old-key.md).

With that mended, seeds 101 to 300 were run once each, without the race detector. **199 passed, and seed 216 found
[bug 108](bugs/108-bound-raised-after-an-unused-key.md).** It passes with that mend; the other 199 were not run again. Together they checked 1,189 averages and
699 questions of statistics, through 453 rotations, 738 new shapes (with those repeated after a restore), 342 abandoned rounds, 199 restores, 301 outages and 830 restarts of a bank's program.

A seed takes about 20 s of processor time. With the race detector, CI's four took 11 minutes of it, with their build.
