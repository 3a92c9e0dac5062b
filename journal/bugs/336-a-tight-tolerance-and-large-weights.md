# Bug 336: a tight tolerance is missed for large weights

Status: open.

An independent tester of the model of differences found it (differences 11). With a tolerance of 1e-6, weights near 900 were 2e-5 off.

**Cause.** The base is float32, and weights below 1,024 may move whatever the tolerance.

**Test.** `test_a_tight_tolerance_holds_for_large_weights` is expected to fail.
