# Bug 516: Class weights in the loss void the privacy budget

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** With `CrossEntropyLoss(weight=[1, 500])`, one fraud halved the whole step, and was detected in 80 of 80 runs at an epsilon of 0.38.

**The cause.** That mean divides by the sum of the batch's weights, so one row rescales the gradients of all the others.

**The fix.** The budget looks through the graph of each backward pass that reaches its parameters, and refuses the step if it has such a mean. It wraps `torch.autograd.backward` for that.
A hook on a parameter was tried first: PyTorch's private list of a pass's nodes then failed an internal assertion, in 12 tests. A loss of the program's own that mixes rows is not seen.

**The test** is `test_a_loss_that_divides_by_the_batchs_class_weights_is_refused`.

**What it cost.** One walk of the graph in each step. Such a program must take the mean itself.
