# Changed tests: live models in Python

These changed with [that design](../member-and-its-model.md). Their author wrote this list.

| test | change | why |
| --- | --- | --- |
| Every test that uses the fixture `idle_banks` | The refusal of an unchanged update is off. Nothing else changed | Their exact averages rest on a bank that sends its base back. `test_an_untrained_update_is_refused_in_every_round` has the refusal |
| `test_after_a_loss`, `test_trust`, `test_wrong_bases`, `test_loop_loses_nothing` | They pass `Rounds` an `Update` | The same arguments, in one object |
| `test_a_view_that_is_hidden_by_copies_and_a_wrong_untied_is_refused` | Replaced by `test_a_view_that_copies_hid_in_initial_is_refused_in_the_result` | **Weaker** if the script returns copies, since the search of values is deleted. Stricter for zeros, and in the first round |
| `test_a_hidden_tie_is_found_though_training_moves_few_values`, `test_a_hidden_slice_of_zeros_is_refused` | Removed | They called that search. The second was expected to fail |
| `test_a_buffer_that_is_truly_just_below_zero_is_within_the_tolerance` | Expects the plain average without an option, and no refusal | The bank no longer guesses |
| `test_a_variance_never_comes_back_negative`, of `test_buffers` | Stated by the founder, or by each bank. No refusal comes first | The same |
| `test_a_restart_keeps_a_newer_pretrained_model_and_the_head` | Renamed, and needs a refusal and consent first | Stricter: that was the bug |
| `test_with_round_0_a_half_trained_model_keeps_its_start_and_another_seed_replaces_it`, `test_an_update_from_before_any_result_overwrites_no_new_start` | A correction leaves `round=0` out. The second has one more case | `round=0` is now believed |
| `test_with_key_holders_a_restarted_bank_trains_on_from_its_last_update` | The restart has the same initial weights, and the first program trains | An update from other initial weights is dropped |
| `test_no_bank_trains_on_the_average_of_unrelated_models_even_after_a_restart` | No longer loads the blend as `initial=` | No loop takes a blend now |
| `test_every_bank_names_the_one_with_another_start`, `test_with_round_0_a_bank_that_never_had_the_others_start_is_still_refused` | The command's words | Python's own comparison is deleted |
| `test_with_max_lag_an_update_that_misses_round_1_counts_if_it_was_trained_from_the_same_start` | The case with no steps is gone | That update is refused before it can be late |
| `test_a_parameter_is_averaged_whatever_its_name` and `test_fedadam_takes_no_step_on_a_buffer`, of `test_untrained_model` | A dictionary needs no `buffers=` if the founder has stated the roles | The same averages are checked. A bare file is still refused with FedAdam |
| `test_a_layout_from_a_file_keeps_no_parameter_in_silence` | The dictionary has parameters | **Weaker** for plain arrays, where the founder's `--local` is now believed |
| `test_a_layout_from_a_whole_model_keeps_its_buffers_local_and_loses_no_training`, `test_constants_keep_their_values_whatever_those_are` | They state one role | Founding no longer guesses it |
| `test_a_folder_and_a_live_model_in_bfloat16_get_the_same_average` | The two models are related | Unrelated ones are refused |
| `trained_from_a_common_start`, of `test_torch` | Catches up before it loads the trained weights | A load before that now sets the start |
| `lacks_the_first_rank` | Makes a second `SharedBase`, with the shorter patience | Stricter: that waited for ever |
| The promises' case `a_wrong_base_a_wild_value_and_a_renamed_tensor_are_refused` | Its banks train in round 1. It was not run again | An unchanged update is refused |
| The expected failures of bugs 447 and 517 | Plain tests | Fixed |

## Verdict

Another model read these against the diff from c092c165. It did not run them, or undo the fixes.

- **Weaker, as listed:** the three tests of a hidden tie, and the layout from a file. The first is a real loss of protection, which the changelog and the known issues now state.
- **Weaker in what they cover:** the tests with `idle_banks` keep every assertion, but turn off a check that users always have. The late update with no steps could have stayed under that fixture.
- **Another rule, tested as strictly:** the two tests of a buffer's sign no longer expect a refusal, and those of `round=0` no longer correct the weights with it. The changelog has both steps.
- **As strict or stricter:** all the others.
- **Not listed, and harmless:** after a checkpoint without marks, the renamed test of a newer pretrained model expects a head of 3 and not 2, since the refused program's training is kept.
  `test_one_call_averages_the_base_and_spares_the_rest` leaves its `catch_up` to the helper, which asserts the same for every bank.
