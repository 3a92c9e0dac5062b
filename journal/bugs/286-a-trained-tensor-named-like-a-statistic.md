# Bug 286: The command never averages a trained tensor that is named like a running statistic

Status: partly fixed. A founder can now [state the role](../stated-model.md), and more doubtful files stop the founding. What is left is a bare file that looks just like the usual case, which is [a limit](../limits-of-training.md).

**How it showed.** Two banks had 1 and 5 in a trained `gate.running_mean`, with weights of 3 and 1. Each got its own value back, and the right one is 2. Only a note at the founding said so.

**The cause.** The name alone made the tensor local. An update could also bring such a tensor that the layout did not have.

**The fix.** The file must show the whole layer: a mean and one variance of the same shape, and PyTorch's counter, or Keras's `gamma` or `beta` of that shape.
With a weight or a bias and no counter, as in DETR, the layer is taken to be frozen. It gets [a constant's digest](273-a-trained-mask-is-never-averaged.md), so an update in which it has changed is refused, unless that has the counter.
Any other such name is refused until `--share` or `--local` says what it is. Sharing it by default was rejected, since a true statistic describes a bank's data and can need a bound of thousands.

**What it cannot see.** A program that trains the statistics inside a complete layer of batch normalization writes the same file as one that does not. Only the training loops, which ask the model, refuse that.

**The tests** are in `internal/shared/model/buffers_test.go`, and `test_a_trained_tensor_that_is_named_like_a_statistic_is_refused_until_it_is_shared`.
