# Bug 328: two rounds' training passes the step bound at every start

Status: fixed.

Independent testers of differences and of training found it (differences 7, training 9). After an abandoned round or a kill, loops stopped with `BadUpdate` at each start.

**Cause.** A loop trains on from its last update, and held both rounds' training against one round's bound.

**Fix.** It holds each round's training to the bound, and has the client clip their sum, with a warning. Training again from the base would send nearly the same update to two sums.
Scaling the whole move would lose up to half of all that training for one large value, and would spoil the metrics that travel with it.

**Test.** `test_a_loop_goes_on_after_an_abandoned_round_under_a_tight_bound`.

**Cost.** What passes the bound is lost. A value that is clipped in two such updates is the same in both.
