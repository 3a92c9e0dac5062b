# Bug 202: In Flower and FLARE, a private view of a shared tensor overwrote every average

Status: fixed, but for the cases under "What is left" in [Tensors that move as one](#tensors-that-move-as-one), other than slices of zeros.

## How it showed

An independent tester of the clients found it, with an autoencoder whose private decoder was the transpose of its shared encoder. The site got its own old decoder
beside the average, and loading that wrote over the encoder. No site ever trained from an average, and there was no error.

## The cause

Two names counted as tied only if they had the same shape and strides.

## The fix

A task fails with `BadUpdate` if a private tensor of `initial` shares memory with a shared one. If `initial` returns copies, the check after training now
knows a transpose too. A [later mend](#slices-among-copies) added most slices. `initial` should still return the `state_dict()` of a real model.

## The tests

`test_a_private_view_of_a_shared_tensor_is_refused`, in `python/tests/frameworks/test_tasks_keep_their_training.py`, fails without the fix. Neighbours in one flat buffer pass.

## What it cost

A model with such a view must take it in its forward pass, or share both tensors.

## The attack

An independent check ran the tester's case again, and the task is refused.

**The fix refused honest tensors that interleave without touching,** such as a matrix's last column and the others. It now compares the places of the values themselves.
`test_columns_of_one_matrix_are_not_taken_for_views_of_each_other` fails without that.

**With copies in `initial` and a private slice of a shared tensor, the bug remained.** In FLARE's simulator, two sites trained that slice from 0.3 and 0.9 where the average was 0.6, with no error.
The package then has only values to go by. Looking for a private tensor's values inside the shared ones was considered and not built: it would refuse honest models, since Adam's first
step gives every bias that starts at zero one of two values.

## Slices among copies

The later mend, in `_slices.py`, avoids that by counting only values that the script was given apart, and returned alike. Two biases that start at zero are given alike.
Once a round has published, the shared one is an average with noise, and an honest script does not bring it to the private one's values bit for bit.

After training it takes up to 256 values of each tensor that has moved. It looks for them in the tensors on the other side, as a block with its axes in any order, or as a reshaped run.
Either may be the larger, the private tensor or the shared one. A match fails the task with `BadUpdate`, before anything is saved or sent, if by a rough estimate chance would give it less than once in 2^48.

**The tests.** `test_no_update_is_sent_once_a_slice_has_overwritten_an_average`, in `python/tests/frameworks/test_slices_among_copies.py`, has six cases, and each fails without the mend.
The case above was run again in FLARE's simulator, and both sites were refused in the second round.

Honest models were tried against the check alone, with simulated noise: small BERT and GPT-2 models from Hugging Face, the latter with tied embeddings, LoRA, Opacus, and an LSTM.
They ran in float32 and bfloat16, with AdamW and SGD, and with tensors shared at random. None of 576 results was refused. Nor was any of 18,792 from a model made to mislead it,
whose heads start as copies of slices, and whose biases start at zero and take one step of Adam.

**What it cost.** The check took about 2 s of one core for 100 million values that had all moved. A script that copies a trained slice into a private tensor on purpose is refused too, as a whole copy already was.

**What is left,** if `initial` returns copies:

- The first average is still overwritten in the script, before the task is refused. An evaluation returns no tensors, so one that comes before that reports on the wrong model.
  No check of values can prevent that: in the first round, an honest script whose head starts as a copy and takes the same step is given and returns the very same numbers.
  `test_a_private_slice_of_a_shared_tensor_is_refused_if_initial_gives_copies` shows that, and is expected to fail.
- A slice of one or two values is never refused, nor one of a few more if they are round or in bfloat16. Honest models match so by chance.
- The search does not cover a slice with a step, tensors that overlap only in part, or a slice that training leaves as it is. FLARE's differences may round a match away.

**The attack on this mend.** An independent check saw both sites refused again in FLARE's simulator. It saw no refusal of GPT-2, Llama, BERT, LoRA, Opacus or batch normalization on a real cluster.

**But the mend refused an honest script in its second round.** That kept FedProx's anchor, a copy of the average, in a private buffer, and trained few rows of a large embedding. The other rows matched the anchor.
A value now counts only where the shared tensor has left the average, since nothing has been overwritten elsewhere. The script then ran all its four rounds.
`test_a_private_copy_of_the_average_is_not_refused_if_training_moves_few_rows` fails without that.

**Can a test fail by chance?** A second check ran that script again, and replayed the training of the tests in `test_slices_among_copies.py` with simulated noise. The threshold is 48 bits.
The six cases that must be refused scored at least 220 in 200 runs each. Their first rounds, and 1,574 runs of the honest model, scored no evidence at all.
The examples were not replayed. The threshold remains an estimate, and no proof that an honest script is never refused.

## Asking the model

No check of values can be both complete and safe, as the first round shows. Memory can: `initial` may now be the model, its bound `state_dict`, or a real `state_dict()`, and the exact test for shared memory sees every view in those.
Any other mapping with a private tensor that could be trained is refused before training, unless the caller passes `untied=True`. `_slices.py` and the search for unknown ties are gone, with their 2 s for 100 million values and their false refusals.

`test_a_view_is_refused_before_any_training` and `test_a_head_that_equals_the_base_is_no_view`, in `python/tests/frameworks/test_untrained_model.py`, run through both of Flower's APIs and FLARE.
A caller who passes `untied=True` wrongly, or who replaces the entries of a `state_dict()` with copies, is believed. [The decision](../untrained-model.md) has the other options.

## Tensors that move as one

That word is now checked against training, in `_lockstep.py`. A task is refused, before it saves or sends anything, if a private and a shared tensor began with the same values, were given to the script further apart than the noise, and came back alike, bit for bit, at all of up to 64 places.
The earlier search looked for any match. This one takes the places from the initial values, so it also finds slices with a step, and needs no estimate of chance. The first round needs no check, since it has no average to overwrite.
`test_a_view_that_is_hidden_by_copies_and_a_wrong_untied_is_refused` has four kinds of view, and an honest copy that takes the same steps.

**What it cost.** A script that itself copies its trained base into a private tensor, as for a target network, returns the same numbers. If its `initial` is a dictionary, it must name that tensor in `untied=`.

**What is left.** An evaluation before the second task still reports on the overwritten model. The check misses tensors that overlap only in part, views of under 3 different values (32 in 16 bits),
and slices of a tensor whose initial values repeat, such as zeros or a large one in 16 bits. `test_a_hidden_slice_of_zeros_is_refused` is expected to fail.

An independent tester found that 64 evenly spaced places miss a tie in an embedding, of which training moved 2%. If those places are alike and show nothing, the check now also looks at the places that have moved:
up to 65,536 of a whole tie, and 64 of a slice. `test_a_hidden_tie_is_found_though_training_moves_few_values` failed without that. A tie is still seen only once a value has moved in two rounds in a row.

## The check is back

Commit 12e5d026 deleted `_lockstep.py` with its three tests. All are back. The third was expected to fail, and now passes: where initial values repeat, the check looks by the trained ones, and wants their places to lie as those of a view do.
Without that condition a head of three values would be found by chance in a large tensor (`test_values_that_a_large_tensor_has_by_chance_are_no_slice`). A script that copies its base into a private tensor must again name that in `untied=`.
