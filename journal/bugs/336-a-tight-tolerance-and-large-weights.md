# Bug 336: a tight tolerance is missed for large weights

Status: fixed.

An independent tester of the model of differences found it (differences 11). With a tolerance of 1e-6, weights near 900 were 2e-5 off.

**Cause.** The base is float32, and weights below 1,024 could move whatever the tolerance.

**Fix.** No float32 is within 1e-6 of such a result. The limit now follows from what the noise leaves of the tolerance, and a move beyond it is refused before it is sent.

**Test.** `test_a_weight_may_move_only_where_float32_can_keep_the_tolerance`.

**Cost.** A model with a tight tolerance and large trained weights needs a coarser tolerance.
