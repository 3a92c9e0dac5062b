# Folding on arrival, or on receipt

## The problem

A piece may count only once it has a receipt, and that comes seconds after the piece: 4 s at 50 MB/s, and two minutes for
a straggler. The baseline waited for it, and then read the piece back, hashed it again and folded it. On 30 virtual
machines under `stampede.toml` the folds fell behind, and the round published 1.3 to 2.6 s after its close.

## Both, built

- **On receipt** (the baseline, and up to 7432014). Simple: the sum only ever holds what the ledger has.
- **On arrival** (77fdb94, on main). The piece is folded as soon as it is durable, as a guess. A receipt confirms the guess.
  A guess that gets none is read back and subtracted, which is exact in modular arithmetic.

Those two commits on `one-machine-stampede.toml`, timed alternately, three runs each. Medians and ranges:

| | on receipt | on arrival |
| --- | --- | --- |
| nodes' CPU | 531 s (526 to 637) | 453 s (452 to 454) |
| p99 round time, worst round of each run | 35.5 s (32.5 to 39.9) | 35.8 s (34.5 to 37.1) |
| close to publish, 9 rounds | 0.60 s (0.33 to 1.16) | 0.99 s (0.30 to 1.25) |

**All six of those runs failed the check that TLS was on**, so they do not count, and are only a guide. TLS was on, but at
both commits a new connection type hid that from the generator; a0eaf32 fixed it.

So on one machine, where the disk is the limit, it saves 15% of the processor and no time. On 30 machines, with the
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

**The sum now holds things that are not true yet.** So the tally records exactly which hashes are in it, and is sealed
only when that set equals the receipts'. If a guess cannot be read back, the sum is thrown away and folded again without
it. The fingerprint check at publication is unchanged.

A profile at 10,000 banks showed 8% of a node's time in looking for wrong guesses at every receipt. It now looks a little over
once a second.
