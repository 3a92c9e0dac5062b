# Bug 577: Under the screen, clipping turns FedAdam against the training

Status: fixed.

**Found by** an independent tester who attacked the fixes at the banks.

**How it showed.** Training made the weights larger in each round, and their norm fell from 7.78 to 6.43.

**The cause.** `clip=True` scaled the weights, and not the start that travels with them. Adam took the gap for training.

**The fix.** Both are scaled alike.

**The test** is `test_clipping_to_the_norm_limit_does_not_turn_fedadam_against_the_training`.

**What it cost.** The base shrinks by that factor, as it does with plain averages.
