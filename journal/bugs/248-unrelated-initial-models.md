# Bug 248: Unrelated initial models are averaged

Status: partly fixed. A pin is now enforced, and a network is compared with a sample of the founder's weights. [What is left](../stated-model.md#the-start) is a plain `submit` with no `start`, where that sample shows nothing.

**How it showed.** Banks that had each made their own random model trained on from the blend. `SharedBase` might warn, and Flower and FLARE said nothing.

**The cause.** Only a pinned digest was checked, and there is none by default.

**The fix.** Each bank [signs a tag of its initial weights](../common-start.md), and the manifest lists the tags. Every training loop refuses a round that has more than one, and names the banks.
A first fix looked for the bank's own weights in the average, which missed small models and one odd bank among many.

**The tests** are in `python/tests/frameworks/test_first_round.py`.
