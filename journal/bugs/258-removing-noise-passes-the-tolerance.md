# Bug 258: Raising a variance or equalizing a tied pair passes the tolerance

Status: mended. It was in no release.

**How it showed.** At a tolerance of 1e-5, a trained `log_var` of -1.2e-5 came back as 0. Two tensors that began equal and had parted by 1.7e-5 came back equal, and one was off by 2.1e-5. No command failed.
At a tolerance of 1e-3 the first could pass that too.

**The cause.** A fetch moved values by up to one or two error bounds, and the plan had already spent 95% of the tolerance on noise.

**The fix.** Such a model is planned with half the noise, and a fetch moves no value by more than the other half. [The options](../real-files-attack.md#removing-noise-within-the-tolerance) include what a plan without that room does.

**The tests.** `test_removing_noise_keeps_every_value_within_the_tolerance` and `test_a_plan_with_no_room_takes_no_negative_running_variance` failed before it.
`TestHalfTheErrorLeavesRoomToMoveAValue` and `TestWithNoRoomOnlyWhatTheBanksCheckIsMoved` check its parts.
