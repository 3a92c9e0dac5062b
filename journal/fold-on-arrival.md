# Folding on arrival, or on receipt

**Superseded** by [partial sums](partial-sums.md). A checkpoint needs the sum of exactly the receipted pieces, and subtracting all guesses
every 5 s would read back as much as it saved. "Main" below means 6ec6afc.

## The problem

A piece may count only once it has a receipt, and that comes seconds after the piece: 4 s at 50 MB/s, and two minutes for
a straggler. The baseline waited for it, and then read the piece back, hashed it again and folded it. On 30 virtual
machines under `stampede.toml` the folds fell behind, and the round published 1.3 to 2.6 s after its close.

## Both, built

- **On receipt** (the baseline, and up to 7432014). Simple: the sum only ever holds what the ledger has.
- **On arrival** (77fdb94, on main). The piece is folded as soon as it is durable, as a guess. A receipt confirms the guess.
  A guess that gets none is read back and subtracted, which is exact in modular arithmetic.

Those two commits on `one-machine-stampede.toml`, timed alternately, three runs each. All six passed every check. Medians and ranges:

| | on receipt | on arrival |
| --- | --- | --- |
| nodes' CPU | 583 s (566 to 682) | 487 s (481 to 490) |
| p99 round time, worst round of each run | 32.4 s (31.9 to 37.3) | 34.9 s (34.7 to 35.3) |
| ingest, 9 rounds | 260 MB/s (223 to 323) | 245 MB/s (233 to 299) |
| close to publish, 9 rounds | 1.09 s (0.41 to 1.73) | 0.40 s (0.34 to 1.61) |

Both were built with a0eaf32 applied. Without it a new connection type hides from the generator that TLS is on, and the run fails
that check. To repeat, for each commit:

```sh
git checkout 7432014 && git show a0eaf32 | git apply
make build && bin/sealedsum bench workloads/one-machine-stampede.toml
git checkout -- internal/api
```

Our first six runs failed in that way, and do not count. They had 531 against 453 s of CPU, 35.5 against 35.8 s of round time, and
0.60 against 0.99 s from close to publish, which is the other way round.

So on one machine, where the disk is the limit, it saves a sixth of the processor and no time: its median round time is the worse
one, though inside the other's range. On 30 machines, with the
changes that came with it, close to publish went from 1.3 to 2.6 s down to 0.06 to 0.09 s. It is also what lets pieces
bypass the page cache ([storing-pieces.md](storing-pieces.md)), since nothing reads them again.

## What it costs

**Subtraction must stay off the close.** In Harrowgate ten stragglers are three quarters done at the deadline: about
150 MB to read and subtract on each node, with every bank waiting. So from 10 s before the deadline, once there is a quorum,
a guess older than 3 s is subtracted ahead of time. If it gets a receipt after all, it is folded again from disk. With that,
Harrowgate publishes 0.05 to 0.09 s after its close.

Two other rules were considered and not built. An age limit at all times would triple the work in a stampede, where every
piece waits long. A "slow link" flag from the first replica needs a guess about links that the deadline rule does not.

**Under overload it is worse.** With 200 uploads unfinished at the close, publication took 5.5 s
([overload.md](overload.md)). Part of that is subtraction, and part is fetching third copies; we did not separate them.
An overloaded upload takes longer than 3 s and does get its receipt, so the age was later raised to 12 s (661368e). We did not time that alone.

**The sum now holds things that are not true yet.** So the tally records exactly which hashes are in it, and is sealed
only when that set equals the receipts'. If a guess cannot be read back, the sum is thrown away and folded again without
it. The fingerprint check at publication is unchanged.

A profile at 10,000 banks showed 8% of a node's time in looking for wrong guesses at every receipt. It now looks a little over
once a second.
