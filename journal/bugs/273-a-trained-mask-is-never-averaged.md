# Bug 273: A trained tensor that looks like a constant is never averaged

Status: fixed.

**How it showed.** A trained tensor with `mask` in its name started as zeros and ones. The command proposed to keep it at each bank, and every later update was taken without a word.

**The cause.** A file does not say what is trained, and nothing checked the guess. A trained triangle of ones, or trained rotary frequencies, went the same way.

**The fix.** The layout has a digest of each tensor that was taken for a constant, and `submit` refuses an update in which one has changed. The digest allows for float16 and bfloat16.
A task of Flower or FLARE compares the tensor with what it handed out. Refusing to found such a model without a flag was rejected, since GPT-2 would need one. Averaging masks was too, since `mask == 0` fails on noise.

**What it cannot see.** An update that leaves the tensor out. And running statistics change by nature, so those are [told by their layer](286-a-trained-tensor-named-like-a-statistic.md).

**The tests** are in `internal/shared/model/constants_test.go` and `python/tests/frameworks/test_constants.py`.

**No floating-point tensor now stays at the bank on a guess.** The founding stops, prints the `--local` flags, and drafts a statement with its guesses. `test_an_update_that_leaves_out_a_trained_mask_is_refused`, which commit d7fca125 had turned round, is back.
It wants that refusal, and then the right result for each statement. The cost is one flag or one draft for every file with batch normalization or a mask. Models that exist, and further deals for them, are not asked.
