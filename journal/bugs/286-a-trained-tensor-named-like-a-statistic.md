# Bug 286: The command never averages a trained tensor that is named like a running statistic

Status: fixed.

**How it showed.** Two banks had 1 and 5 in a trained `gate.running_mean`, with weights of 3 and 1. Each got its own value back, and the right one is 2. Only a note at the founding said so.

**The cause.** The name alone made the tensor local. An update could also bring such a tensor that the layout did not have.

**The fix.** The file must show the whole layer: a mean and one variance of the same shape, and PyTorch's counter, or Keras's `gamma` or `beta` of that shape.
With a weight or a bias and no counter, as in DETR, the layer is taken to be frozen. It gets [a constant's digest](273-a-trained-mask-is-never-averaged.md), so an update in which it has changed is refused, unless that has the counter.
Any other such name is refused until `--share` or `--local` says what it is. Sharing it by default was rejected, since a true statistic describes a bank's data and can need a bound of thousands.

**What it cannot see.** A program that trains the statistics inside a complete layer of batch normalization writes the same file as one that does not. Only the training loops, which ask the model, refuse that.

**The tests** are in `internal/shared/model/buffers_test.go`, and `test_a_trained_tensor_that_is_named_like_a_statistic_is_refused_until_it_is_shared`.

**No floating-point tensor now stays at the bank on a guess.** The founding stops, prints the `--local` flags, and drafts a statement with its guesses. `test_trained_statistics_of_a_whole_layer_are_averaged`, which commit d7fca125 had turned round, is back.
It wants that refusal, and then the right result for each statement. The cost is one flag or one draft for every file with batch normalization or a mask. Models that exist, and further deals for them, are not asked.
A real `state_dict()` needs neither, since it says which layers are PyTorch's own. A subclass of one that trains its statistics is then refused only by the training loops.
