# Bug 300: A model of differences ties weights that are trained apart, and parts tied ones

Status: mended. It was never released.

**How it showed.** An embedding and an output layer that began equal were trained apart, by 1.5 times the error bound in each round. With an outer optimizer they stayed equal, so that training was lost.
And in real runs, a tied pair with values near 600, as T5 has, parted in round 1 at step bounds of 0.01 and 0.0005.

**The causes.** A step makes such a pair equal if it is near enough. The two momenta gathered noise of their own, so "near" was `rate / (1 - momentum)` times the error bound: 7 times, where one move counts 1.33 times.
It also left out the rounding to float32, which at 600 is 70 times the error bound of a tight plan.

**The fix.** A pair that is made equal gets one momentum, so the limit is that of one round's move, plus the rounding of each value.

**The rest.** If no value of the pair moved away from their middle by more than the error bound in a round, that was still taken for noise.
Now a bank whose two tensors differ at all [disputes the tie](../single-flags.md), which `test_what_a_name_suggests_holds_only_while_the_weights_bear_it_out` shows.
A test of the root mean square would see smaller moves. It was not built: a row that is taken for unmoved in only one of the two could then part a true tie for good.

**The tests** are in `internal/bank/base/step_test.go`.
