# Bug 273: A trained tensor that looks like a constant is never averaged

Status: partly fixed. A founder can now [state the role](../stated-model.md), and more doubtful files stop the founding. What is left is a bare file that looks just like the usual case, which is [a limit](../limits-of-training.md).

**How it showed.** A trained tensor with `mask` in its name started as zeros and ones. The command proposed to keep it at each bank, and every later update was taken without a word.

**The cause.** A file does not say what is trained, and nothing checked the guess. A trained triangle of ones, or trained rotary frequencies, went the same way.

**The fix.** The layout has a digest of each tensor that was taken for a constant, and `submit` refuses an update in which one has changed. The digest allows for float16 and bfloat16.
A task of Flower or FLARE compares the tensor with what it handed out. Refusing to found such a model without a flag was rejected, since GPT-2 would need one. Averaging masks was too, since `mask == 0` fails on noise.

**What it cannot see.** An update that leaves the tensor out. And running statistics change by nature, so those are [told by their layer](286-a-trained-tensor-named-like-a-statistic.md).

**The tests** are in `internal/shared/model/constants_test.go` and `python/tests/frameworks/test_constants.py`.
