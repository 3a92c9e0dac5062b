# Bug 244: A restart replaces a newer frozen model with the old one

Status: mended.

**How it showed.** A LoRA program was started again with a newer release of its pretrained model, and went on with the old one.

**The cause.** The checkpoint had every tensor that was not shared.

**The fix.** It has only [what trains or changes](../roles.md#the-frozen-model).

**The tests** are in `python/tests/frameworks/test_head.py`.
