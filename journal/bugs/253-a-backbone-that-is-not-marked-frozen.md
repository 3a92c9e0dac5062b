# Bug 253: A restart replaces a newer pretrained model that is not marked as frozen

Status: fixed.

**How it showed.** In Flower or FLARE, with a LoRA model's `state_dict()` as `initial`, a task was handed the old release of the pretrained model from the checkpoint, with no error.

**The cause.** The fix of [bug 244](244-a-restart-overwrites-the-frozen-model.md) asks for `requires_grad`, which a dictionary lacks. So every private tensor was the head.

**The fix.** The checkpoint marks each private tensor that training has never changed. If the program has other values for one, it is refused by name,
and may load the old ones from the checkpoint, or consent to the new ones with an empty file. A first fix took such tensors for frozen if the dictionary had LoRA's names. It missed every other model, and is gone.
Leaving them out of the checkpoint, as frozen ones are, was rejected: a large random layer would be lost.

**What it costs.** An unused layer or a constant buffer that is made at random without a seed now stops a restart, and in Flower and FLARE the next task.

**Checkpoints without marks.** At first, marks were written only after some training, so an earlier checkpoint still put the old model back. Now every checkpoint has them, and says so.
One of 51b61273 must open whole, and nothing in it tells a trained head from an old pretrained model. The first training does: a tensor that the checkpoint replaced, and that training then left alone,
is refused in the same way, before the update is sent. Until that training, the model is the one that was saved.

**The tests** are in `python/tests/frameworks/test_frozen_model.py`.

**Such a checkpoint is now refused** if it would replace any of the program's tensors, until the bank confirms with an empty file that all of it is to be loaded. That is one more step in an upgrade from 51b61273.
`test_a_checkpoint_without_marks_puts_no_old_model_back`, which commit d7fca125 had turned round, is back and passes.
