# Bug 233: A `NumPyClient`'s layers swapped names if `initial` came from a file

Status: mended.

## How it showed

A safetensors file lists `hidden` before `input`. The client took its arrays in the model's order. Both layers had one shape, so nothing failed, and each was published under the other's name.

## The fix

A model, or an `OrderedDict`, states its order. With any other mapping, a `NumPyClient`'s answer is refused if two neighbours among the tensors of one shape are in the order in which a file would list them.
The mod learns which kind of client it has only from the answer, so that one task's training is spent. Nothing is sent or saved.

Refusing only a mapping that is sorted as a whole would miss a base from a file with a head added to it. Refusing every plain mapping would stop models in which no two shapes agree, where a wrong order fails by itself.

## The tests

`test_layers_keep_their_names_if_initial_is_a_file`, in `python/tests/frameworks/test_untrained_model.py`.

## What it cost

A plain dictionary with layers such as `w1` and `w2` must become an `OrderedDict`.
