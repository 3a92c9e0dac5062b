# Changed tests: the resident client, and the limits of training

[The verdict](#the-verdict) follows the table.

| old | new | why |
| --- | --- | --- |
| `test_ctrl_c_ends_a_wait_and_its_process` | `test_ctrl_c_ends_a_wait_and_leaves_no_process` | The bank's process now outlives a call. The test makes another call, drops the bank, and still demands that no child is left |
| `waits_for_round_2` in `test_loop_holds_up.py` | the same | No process has `fetch` in its command line. It waits for the receipt of round 2, and returns the resident process |
| `test_unrelated_models_are_refused_though_no_bank_names_its_start`, expected to fail | `test_unrelated_vectors_are_averaged_as_measurements_unless_the_banks_name_their_starts` | It is [a limit](../limits-of-training.md). The test holds both the promised average and the remedy |
| `test_trained_statistics_of_a_whole_layer_are_averaged`, expected to fail | `test_the_statistics_of_a_whole_layer_are_averaged_only_if_they_are_stated_to_be_trained` | The same |
| `test_an_update_that_leaves_out_a_trained_mask_is_refused`, expected to fail | `test_an_update_may_leave_out_a_mask_unless_that_is_stated_to_be_trained` | The same |
| `test_a_checkpoint_without_marks_puts_no_old_model_back`, expected to fail | `test_a_checkpoint_without_marks_opens_whole_since_all_of_it_may_be_trained` | The same. The refusal before any upload has its own test, as before |

## The verdict

A model that wrote none of these changes has read them. **The first two are as strict as before. The other four now hold the opposite of what they held.**

- The test of Ctrl-C also shows that the bank works afterwards. `waits_for_round_2` may return just before the fetch begins, which only widens the moment at which its callers strike.
- The four tests that were expected to fail asked for a refusal or an average that the product does not give. Nothing was mended. They now pin what it does give, and three of them pin the remedy too.
  That is right only as far as the argument in [the limits](../limits-of-training.md) is.
