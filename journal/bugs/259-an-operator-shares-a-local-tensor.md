# Bug 259: One operator can have a tensor sent that was to stay at the bank

Status: mended. It was in no release.

**How it showed.** A federation was founded with `--local head`. One operator ran `model reshape --share head`. The bank's next submit was refused for the new shape, and the same command then got a receipt, with the private layer in the sum and no word of it.

**The cause.** A new shape needed no consent, since an update used to have only what its bank meant to share. Now it has the whole model.

**The fix.** The client refuses with `terms` a round that shares a tensor which any earlier shape named as local, until the bank runs `model accept --share`.
A running statistic that no layout has ever named can still be added by a new shape, like any tensor that a bank chooses to put into its update.

**The first fix had a gap.** It compared exact names, and Python's `Bank.submit` ignores the parts `module` and `_orig_mod`. So a shape that shared `module.head.weight` got a local `head.weight` with no consent. That was shown on a real cluster. Names are now compared without those parts, and `test_nor_can_it_under_a_wrappers_name` fails without that.

**The test** is `test_one_operator_cannot_have_a_local_tensor_sent`.
