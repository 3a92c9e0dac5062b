# Changed tests: a tie that is returned under one name

The last fix of [bug 154](../bugs/154-false-ties.md) changed one test and its helper in `python/tests/frameworks/test_flower.py`. Somebody who did not write the changes checked them.

| test | the change | verdict |
| --- | --- | --- |
| `test_a_frozen_tensor_is_not_taken_for_tied_to_the_one_that_training_returns` | A view of which training returns one name must be refused, and not accepted. With both names it must be accepted. | Stricter. Both earlier refusals, the count of receipts and the accepted copy remain. The case that it turns round was the bug. It fails with the earlier `_site.py`. |
| its helper `run_task` | Each call has a run ID of its own. | As strict. Each call always stood for a new run. The mod reads the ID only with `restore_head=False`, which only this test gives to the helper. |

That check also found that the new rule made `test_a_new_name_does_not_take_a_site_back_to_its_initial_weights` in `python/tests/test_trust.py` fail every time.
Its setting up returned a tie under one name, which is now refused on purpose. It now returns both names, with the same value, so the same update is sent.
Its cases and its assertion are unchanged, and all three cases fail without the check of a new shape. Another check found it as strict: it too saw all three cases pass, and fail without that check.
