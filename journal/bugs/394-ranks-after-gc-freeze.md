# Bug 394: After `gc.freeze()`, each rank acts as a bank of its own

Status: fixed.

**Found by** an independent tester of the training connectors ("training 22").

**How it showed.** Two ranks refused each other's heads.

**The cause.** The wrapper was sought only in `gc.get_objects()`, which omits frozen objects.

**The fix.** The model's own modules are searched first, and frozen objects last, since a Trainer hands over the model without its wrapper. Opacus's wrapper counts too.

**What it cost.** That last search freezes the objects that were made since.

**The test** is `test_every_rank_has_the_average_or_is_told_what_to_do`.
