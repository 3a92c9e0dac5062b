# Changed tests: roles, constants, metrics and the first round

The fixes of bugs 190, 202, 228 and 239 to 248 changed these tests in `python/tests`. Somebody who did not write the changes read them against 51b61273.

| test | the change | verdict |
| --- | --- | --- |
| three in `test_torch.py` | Banks start alike, and load their different models as training. | As strict. The same updates are sent, and the assertions are unchanged. |
| `test_banks_that_start_apart_are_warned_if_no_digest_is_pinned` | Removed for `test_first_round.py`. | Stricter, since it needs a refusal. The old case had no training, and no new test had that, so it was added. |
| `test_steps_within_the_error_bound_are_not_undone` | It expects the average's magnitude. | Weaker: it accepted an error of twice the error bound, which was [bug 254](../bugs/254-values-just-below-zero.md). |
| bug 228's expected failure | It became `test_small_moves_add_up_to_their_plain_average`. | Stricter: the value itself, at both banks, for three pairs of steps. |
| `test_slices_among_copies.py`, bug 202's expected failure, and the step "is tied to" | Removed with `_slices.py`. | Stricter by default, since copies are refused before any training. Nothing now checks a caller who says `untied=True` wrongly, and the product no longer does. |
| tests that give a dictionary with a head | They declare `untied=True`. | As strict. The one that needs a refusal passes `untied=False`. |
| bug 190's expected failure | A real job in FLARE's simulator. | Stricter: it counts receipts, and would outlast the test's time if a site waited. |
| `test_a_site_that_missed_the_first_sum_does_not_wait_for_later_ones` | It asserts that no averages are offered, in place of a time. | As strict. A wait would outlast the test's time. |
| the first in `test_flare.py` | Averages are read from the server's log. | Stricter: they must be in order, and no site's answer may have a loss. |
| the test of a last update in the clear | Removed. | Right. 51b61273 only read that format, and never wrote it. |
| `bound=8`, `after=0` and `share="mask"` in four tests | They keep what the defaults used to give. | As strict. |
| the mixed model in `test_sums.py` | It is taken, and not refused. | The behaviour changed on purpose, and the test asserts which tensors stay local. |
| `lab/simulation/liars/banks.go` | A bank may be late from the initial weights, unless all know its update. | Stricter, since more updates are late. The product has the same exception. |

The fixes of bug 254 and of [the checkpoint's hashes](../attack-on-training.md) changed three more, in 43f766a4. A model that did not write those changes read them.

| test | the change | verdict |
| --- | --- | --- |
| `test_steps_within_the_error_bound_are_not_undone` | It expects a twentieth of a negative value's size. | As strict: it still needs the very bits, in `SharedBase` and in a task, and the value is nearer the truth. It repeats the product's formula, so `test_near_zero.py` is what checks the tolerance. |
| `saved_names` in `test_head.py` | It leaves out the hashes. | As strict. A frozen tensor that was saved would still show, and `test_frozen_model.py` needs the hashes. |
| `test_a_frozen_layer_that_was_made_at_random_is_refused_by_name_and_can_be_had_back` | Consent is an empty file. | Stricter: one more refusal, and the same exact values after it. |

The later fixes of bugs 253, 255 and 256 changed these, which nobody else has checked yet. `test_every_bank_notices_another_start` now needs no refusal at a rate of 0, and needs all at a new rate of 1e-6.
A dictionary with LoRA's tensors and a new release must be refused, and kept after consent. A restart without the file of a clipped constant must be refused. `saved_names` leaves out the marks of unchanged tensors too.
The test of extra state in `test_state_of_copies.py` seeds the head that it never trains.
