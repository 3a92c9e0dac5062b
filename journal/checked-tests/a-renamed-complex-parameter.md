# Changed test: a renamed complex parameter

The last mend of [bug 211](../bugs/211-a-copied-complex-parameter.md) changed one test in `python/tests/frameworks/test_complex_parameters.py`. Somebody who did not write the change checked it.

| test | the change | verdict |
| --- | --- | --- |
| `test_a_complex_parameter_is_refused_though_a_hook_copies_and_renames_it` | It is no longer expected to fail. | Stricter. Its body is unchanged, and must now pass. |

The Python mends of bugs 202, 215, 216, 219, 221 and 223 that came with it only added tests.
