# Bug 575: A key holder's false sum ends a model of differences

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** One of four holders lied while another was away, which then lost its disk. No bank could submit to any later round.

**The cause.** Every way to a base led through the round that nobody could decrypt.

**The fix.** All banks can give their last result to `base --after` that round, as after a round with no result, and `fetch` says so. They then renew the snapshot at once. No bank passes over the round by itself, since a holder that returns could still mend it for the others.

**The test** is `TestAModelOfDifferencesOutlivesAFalseSumThatNoHolderMends`.

**What it cost.** That round's training is [still lost](526-a-false-sum-loses-a-round.md), the outer momentum starts again, and each bank must run a command. Training loops can start once the next round has published.

The tester's script, which submits with `--after` alone, still fails. With `base` at each bank before that, the next round published the right average.
