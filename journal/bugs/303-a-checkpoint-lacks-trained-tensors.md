# Bug 303: A resumed Trainer sets back what its checkpoint lacks

Status: mended. It was never released.

**How it showed.** After `resume_from_checkpoint` with P-tuning, a tensor had moved by 2.4, and only the step bound refused it. PEFT saves the encoder's output, and not the encoder. Nor does it save a layer that a program has unfrozen by hand.
The callback took such a model for the bank's newest, so those tensors were sent with the wrong values, or replaced the private head.

**The fix.** At each save, the callback writes a hash of the trained tensors into the state folder. A resumed model that has another one starts from the latest round and the bank's own checkpoint, and so loses only the steps since that round.
Before the first round it was at first refused, and now starts from [the recorded initial weights](../one-restart-path.md). The hash is not in the Trainer's folder, because a callback is not told which one was loaded.

**The test** is `test_a_checkpoint_that_lacks_a_trained_tensor_sets_nothing_back`.
