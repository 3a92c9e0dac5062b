# Bug 717: batch normalization that a new shape adds keeps its discarded statistics

Status: fixed.

A tester that attacked the fixes of the training loops, which was a model, found it. It is in 0.1.0. After a revert to before the layer, its running statistics were 0.86 away. In a model with a frozen layer, the new program did not even start.

**The cause.** The earlier head lacked the statistics, and so left them alone. And a buffer with no recorded hash was taken for a changed one.

**The fix.** Statistics that the earlier head lacks become those of a new layer, and need no hash. It costs nothing.

**The test** is `test_added_normalization_loses_its_statistics_in_a_revert`.
