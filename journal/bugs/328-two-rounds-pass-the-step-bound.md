# Bug 328: two rounds' training passes the step bound at every start

Status: open.

Independent testers of differences and of training found it (differences 7, training 9). After an abandoned round or a kill, loops stopped with `BadUpdate` at each start.

**Cause.** A loop trains on from its last update, and holds both rounds' training against one round's bound.

**Test.** `test_a_loop_goes_on_after_an_abandoned_round_under_a_tight_bound` is expected to fail.
