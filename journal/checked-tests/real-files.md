# Changed tests: real model files

Somebody who wrote none of it has read each change that came with [real files](../real-files.md) against the test before it.

| test | verdict |
| --- | --- |
| `holders`, `low-bits`, `repeats` and `restore.txtar`: `--bound 8` in one `model add` | As strict. That was the default, so each plan is the one that the script had, and no assertion changed. |
| `test_running_statistics_are_never_clipped` and `test_a_value_beyond_the_bound_is_an_error_unless_clipped`: `bound=8` | As strict, for the same reason. |
| `test_clipping_says_what_it_changed`: `after=0` | As strict. It still demands the whole log, and the warning that this avoids has its own test. |
| `test_a_task_keeps_a_mask_exact`: `share="mask"` | As strict. Without it the mask would be local, and the test would pass for no reason. |
| `test_sums.py`: a model of both kinds is taken | The behaviour changed on purpose. The test checks that it is averaged, and that exactly its integers are local. |
| `TestRefusalsExplain`: the largest number of parameters | As strict. The same request is refused, by an earlier check. No request can reach the old one now. |
| The planted bug "only a receipt counts" | The same bug: no claim is noted. It now also covers calls with no base, which used to note none. |
| `checkAverage` in the scripts takes its layout from a survey | As strict for the scripts' files, which have only random floating-point tensors. It would skip a local tensor. |
| `TestDecodeEveryType`, `FuzzDecode`, `TestALagReachesBackNoFurtherThanTheNotesOfClaims`, `writeModel` | New names for the same calls. |
| The second bank leaves out local tensors | It follows the documented layout. No check changed. |
| `goOnAfterGarbage` in lab/fault | As strict. It keeps both refusals and every receipt and average, and adds a third refusal. It no longer sends refused values without their base, which is now forbidden on purpose. The runbook already said to train afresh. |
| `test_the_loop_sends_and_keeps_values_within_the_bound_of_a_new_key` compared only the update's tensors | A little weaker, since the kept file could have had any others. It now leaves out only the two kinds of notes that the file has gained, so it is as strict again. |

The attack itself changed three tests of `internal/shared/model`, which nobody else has checked yet. `TestTiedWeightsComeBackEqualUnlessTrainingHasPartedThem` now expects the middle of
three tensors instead of a copy of the first. `TestNoiseMakesNoVarianceNegative` passes the new argument, and the survey's test has one more tensor.
