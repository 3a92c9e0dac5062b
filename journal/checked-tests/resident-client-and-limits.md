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

`test_trees.py` was rewritten with the trees, and no list has that:

| old | new | verdict |
| --- | --- | --- |
| `test_the_trees_are_as_good_as_xgboosts_on_the_pooled_rows` | `test_the_example_does_as_well_as_xgboost_on_the_pooled_rows` | The example and its score are others, so the limits cannot be compared. It must now also beat the smallest bank |
| `test_xgboost_sends_every_row_to_the_leaf_that_it_was_trained_in` | `test_without_noise_or_pipeline_they_are_xgboosts_trees` | It has the same subject and more settings, on a played cluster. Other tests hold a real cluster to the played one, byte for byte |
| `test_banks_whose_settings_or_columns_differ_are_refused` | `test_banks_that_differ_are_named_before_any_row_is_summed` | Stricter for named columns. It has no case of a bare array whose columns are in another order, which the old example refused |
