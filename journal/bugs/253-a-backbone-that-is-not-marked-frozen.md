# Bug 253: A restart replaces a newer pretrained model that is not marked as frozen

Status: partly mended.

**How it showed.** In Flower or FLARE, with a LoRA model's `state_dict()` as `initial`, a task was handed the old release of the pretrained model from the checkpoint, with no error.

**The cause.** The fix of [bug 244](244-a-restart-overwrites-the-frozen-model.md) asks for `requires_grad`, which a dictionary lacks. So every private tensor was the head.

**The fix.** If a dictionary has LoRA's tensors, each private tensor that training has never changed is taken to be frozen.

**What remains.** A dictionary without adapters, and a model whose pretrained layers are only left out of the optimizer. There, a tensor that never changed may as well be a random layer,
which must come back from the checkpoint. Pass the model itself, with `requires_grad=False` on those layers.

**The tests** are in `python/tests/frameworks/test_frozen_model.py`. One is an expected failure.
