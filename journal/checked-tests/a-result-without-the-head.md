# Changed test: a result without the head

The fix of [bug 203](../bugs/203-a-result-without-the-head.md) changed one step of a test in `python/tests/frameworks/test_flower.py`. Somebody who did not write it checked it.

| test | the change | verdict |
| --- | --- | --- |
| `test_a_frozen_tensor_is_not_taken_for_tied_to_the_one_that_training_returns` | The frozen copy, which must be accepted, is returned unchanged instead of left out. | As strict about ties. The changed step fails if equal values count as a tie, and the three refusals fail without the check for a tie that is returned under one name. Leaving the copy out is now refused on purpose, and has a test of its own. |

`test_a_private_tie_is_not_saved_half_trained` is unchanged, but now passes without that check too, since the refusal of bug 203 also stops its case.
