# Bug 668: a setting of `None` is not compared

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. Models with and without a sliding window were averaged. So were models whose second towers had different activations.

**The cause.** Null counted as a missing key, and only one configuration was recorded.

**The fix.** Loaded models state which settings are `None`, and each tower's configuration is recorded. In a file, null often stands for a default that the library fills in, so it counts only for windows, caps and clips. See [the design](../one-state-for-a-base.md).

**The test.** `test_settings_that_are_off_and_those_of_a_second_tower_are_compared` and `TestAnotherContextIsRefusedByName`.

**The cost.** About twice as many digests of settings in a layout. A model that was founded before needs a `model reshape` to get them.
