# Bug 248: Unrelated initial models are averaged

Status: partly mended.

**How it showed.** Banks that had each made their own random model trained on from the blend. `SharedBase` might warn, and Flower and FLARE said nothing.

**The cause.** Only a pinned digest was checked, and there is none by default.

**The fix.** Each bank [looks for its own initial weights](../common-start.md) in the first average. That is statistical, and the entry says what it misses.

**The tests** are in `python/tests/frameworks/test_first_round.py`.
