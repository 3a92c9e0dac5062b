# Changed tests: the founder states the model

The author of [the change](../stated-model.md), a model, wrote this list.

| test | change | why |
| --- | --- | --- |
| `TestWholeWeightsThatAnyBankHasNegativeAreNotRaised`, `TestAModelThatFillsItsCiphertextsCanDisputeAVariance` | Replaced by `TestNoStepBelowZeroIsUndoneInSilence` | They tested the deleted flags, with a step of -1e-15. That now counts as a rounding. The new test wants a small step refused, a large one kept, and the same bits for all readers, in a model that fills its ciphertext |
| `TestAllReadersAgreeOnAPairOfWholeWeightsThatHasJustParted` | No longer expected to fail. The step of 1e-9 must be refused, and one of 1e-3 kept for all readers | A fetch no longer goes by the bank's own update |
| `test_tied_tensors_come_back_equal_whatever_their_names` | The step of 2e-6 must be refused. One of 3e-5 must be kept, more exactly than before | The same |
| `TestATensorThatWasTakenForAConstantIsRefusedOnceItChanges` | Its triangle is named `tril`, and not `mixing` | A triangle under another name now stops the founding, which a new test shows |
| `test_trained_statistics_of_a_whole_layer_are_averaged`, `test_an_update_that_leaves_out_a_trained_mask_is_refused` | Still expected to fail, now with a bias in the layer and `mask` in the name | Their old inputs stop the founding, which two new tests show. These inputs are what is left |
| `test_a_variance_that_was_once_sent_negative_is_protected_again` | No longer expected to fail | Fixed |
| `test_no_bank_trains_on_the_average_of_unrelated_models_even_after_a_restart` | It fetches the blend with `--one-start=false` | The command now refuses it by default |

## Verdict

Another model read these against the diff from c092c165. It did not run them, or undo the fixes.

- **As strict, under a new rule:** the tests of signs and ties. A step below the noise used to be kept, and must now be refused or be a rounding. Each still compares all readers' bits, or the size of the step. The changelog has the refusal.
- **As strict:** the renamed triangle, and the two expected failures. Their old inputs are in the new tests.
- **Stricter:** the two that are no longer expected to fail.
- The last row is out of date: that test [no longer fetches the blend](live-models.md) at all.
- **Not listed, and harmless:** the helper `checkVariances` calls `CheckSigns`, which replaced the function that it called.
