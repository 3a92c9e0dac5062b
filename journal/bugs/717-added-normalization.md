# Bug 717: batch normalization that a new shape adds keeps its discarded statistics

Status: partly fixed. The program starts now. That a revert keeps the statistics is open.

A tester that attacked the fixes of the training loops, which was a model, found it. It is in 0.1.0. After a revert to before the layer, its running statistics were 0.86 away. In a model with a frozen layer, the new program did not even start.

**The cause.** The earlier head lacked the statistics, and so left them alone. And a buffer with no recorded hash was taken for a changed one.

**The fix.** A statistic needs no hash.

**A fix that was taken out.** Statistics that the earlier head lacks were set to those of a new layer. A second tester showed that this wipes pretrained statistics which the program keeps in evaluation mode, for good.
The right values are those that the program made, and nothing keeps them yet. Further training washes the discarded ones out.

**The test** is `test_added_normalization_has_its_first_statistics_after_a_revert`, which is expected to fail for a layer that trains.
