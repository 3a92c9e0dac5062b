# Bug 253: A restart replaces a newer pretrained model that is not marked as frozen

Status: mended.

**How it showed.** In Flower or FLARE, with a LoRA model's `state_dict()` as `initial`, a task was handed the old release of the pretrained model from the checkpoint, with no error.

**The cause.** The fix of [bug 244](244-a-restart-overwrites-the-frozen-model.md) asks for `requires_grad`, which a dictionary lacks. So every private tensor was the head.

**The fix.** Once the bank has trained, the checkpoint marks each private tensor that training has never changed. If the program has other values for one, it is refused by name,
and may load the old ones from the checkpoint, or consent to the new ones with an empty file. A first fix took such tensors for frozen if the dictionary had LoRA's names. It missed every other model, and is gone.
Leaving them out of the checkpoint, as frozen ones are, was rejected: a large random layer would be lost.

**What it costs.** An unused layer or a constant buffer that is made at random without a seed now stops a restart, and in Flower and FLARE the next task.

**What it cannot know.** A checkpoint from before any training, or from 51b61273, has no marks, and is restored whole. If the program's values differ at that restart, the tensor counts as trained from then on.

**The tests** are in `python/tests/frameworks/test_frozen_model.py`.
