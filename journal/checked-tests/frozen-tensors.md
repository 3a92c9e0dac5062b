# Changed test: a frozen tensor that training does not return

The fix of [bug 203](../bugs/203-a-result-without-the-head.md) changed one step of a test in `python/tests/frameworks/test_flower.py`. Somebody who did not write the change checked it.

| test | the change | verdict |
| --- | --- | --- |
| `test_a_frozen_tensor_is_not_taken_for_tied_to_the_one_that_training_returns` | The accepted copy is now returned unchanged, where it was left out. | As strict. Leaving it out is now refused on purpose, and has a test of its own. The step still shows that an equal copy is not taken for a tie. The three refusals are not hidden by the new one: the test fails without the check for a tie that is returned under one name. |

The fixes of bugs 185 to 187, 190, 194, 197, 199 and 202, and the last of bug 143, only added tests.
