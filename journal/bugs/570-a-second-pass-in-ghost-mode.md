# Bug 570: In ghost mode, a second backward pass is not clipped

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** A penalty had a backward pass of its own, after that of Opacus's loss. At an epsilon of 0.38, all 80 guesses about a row were right.

**The cause.** One clipped pass satisfied the budget, and the gradients of the other were added to it.

**The fix.** A step is refused if more than one pass has reached its parameters since Opacus worked out the clipping.

**The test** is `test_ghost_clipping_takes_no_backward_pass_but_its_own`.

**What it cost.** Nothing that was measured.

**The attack** found that a later pass with `inputs=`, which adds nothing to these gradients, is refused too. Take such a pass first.
