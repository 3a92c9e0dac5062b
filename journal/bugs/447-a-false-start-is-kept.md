# Bug 447: A corrected start is replaced by the recorded one

Status: fixed, by [a later change](../member-and-its-model.md#corrected-weights-in-the-same-object), which removed the slope and the two starts that are described here.

**Found by** an independent tester who attacked the fixes of the training loops ("attack1 5").

**How it showed.** A bank began with the wrong seed, corrected it, and started again with `round=0` or with the same model object. It signed the wrong start, which stopped every bank. The fix of bug 389 caused it, and it was in no release.

**The cause.** Such a model was always taken to be trained from the recorded start.

**The fix.** The values can now contradict that. Training leaves the slope of the weights against their start near 1, and another seed makes it near 0. Below a half, or if one layer looks drawn anew, the model's weights are the new start. Corrected weights that are close to the wrong ones, such as a fine-tuned release, still pass for training. `initial=` always replaces the start.

**What it cost.** One pass over the weights at such a restart.

**The test** is `test_with_round_0_a_half_trained_model_keeps_its_start_and_another_seed_replaces_it`.

## Two starts

With `round=0`, nothing at the bank tells similar new weights from training, but the other banks' starts do. So it now signs both the recorded start and its present weights, in one tag, and is alike with banks that signed either.
That tag has 5 bytes of each hash of the values, so two different starts pass for one about once in 2^39. The test's case `similar` now passes, and `test_with_round_0_a_bank_that_never_had_the_others_start_is_still_refused` has the other side.

**What is left.** FedAdam steps from the recorded weights, so there the bank signs only those, and all banks refuse the round. And a model that the same process has used before goes back to the recorded weights, with a warning.
Keeping its values would count an interrupted round's training twice. `test_similar_initial_weights_that_are_loaded_into_the_same_model_are_kept` is expected to fail. A hook on `load_state_dict` could tell some such cases apart, and was not built.
