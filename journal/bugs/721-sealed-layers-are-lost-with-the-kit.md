# Bug 721: the encrypted layers of a head are lost with the kit

Status: open for those layers. The rest of the head is loaded.

A second tester of the fixes, which was a model, found it. It came with the fix of [654](654-updates-in-another-head.md), and is not in 0.1.0.
A program loads one model and keeps that `SharedBase`, and fine-tunes its layers while it trains another. If the bank then loses its kit, the saved head could not be opened at all.

**The cause.** Those layers may be the other model's update, so they are encrypted, under a key that comes from the kit's.

**The fix.** The plain part is loaded, with a warning, and those layers start from their model's base. To take the encryption out would put updates on the disk, or lose the fine-tuning at every restart.
A program that drops the first `SharedBase` is not touched.

**The test** is `test_a_head_outlives_the_kits_key`, which is expected to fail for such a layer. It changes the key, and deals no new kit.
