# Changed tests: boosted trees

The old tests were of `boost` in `examples/trees`, which `sealedsum.trees.train` has replaced.

| old | new | why |
| --- | --- | --- |
| `test_the_trees_are_as_good_as_xgboosts_on_the_pooled_rows`: a ROC area within 0.005 of pooled XGBoost | `test_the_example_does_as_well_as_xgboost_on_the_pooled_rows`: a precision-recall area within 0.01, and above the smallest bank's | The example now prints the precision-recall area, since the ROC area hid one that was 40% too low. The floor of 0.84 became 0.36 because the measure is another: on these rows XGBoost has about 0.86 and 0.39. The allowance of 0.01 is the target for that area, which varies more between seeds |
| `test_xgboost_sends_every_row_to_the_leaf_that_it_was_trained_in`: one objective, to 1e-4 | `test_without_noise_or_pipeline_they_are_xgboosts_trees`: 13 cases, margins to 1e-4 | It has the same comparison, with categories, weights and constraints. It plays the cluster in memory, and `test_trees.py` shows that a real one gives the same bytes |
| `test_banks_whose_settings_or_columns_differ_are_refused`: rate, names, and order without names | `test_banks_that_differ_are_named_before_any_row_is_summed` | It also demands the bank's name, and that no row was summed. **The case without names is gone.** The example guessed at swapped columns from their means, which needs a sum of rows, and would refuse honest banks whose customers differ. The guide says to use a DataFrame |

## The verdict

A model that wrote none of these changes has read them. The first two rows are as strict as before, in other measures.
**The third has lost a check, and so has the product:** banks whose bare arrays have their columns in different orders now train a wrong model with no refusal. The old example refused that case.

## Names for an array's columns, and rounds that close early

[Another model has checked these](last-changes.md). No assertion was changed, and no test was removed.

- `train_together` in `played_cluster.py`, and `train` in `test_trees.py`, now pass `feature_names`, since an array without them is refused.
- The played cluster closes a round once a job's members are in, as the real one now does.

## Counts of rows, and grouped bins

These came with [the fixes for rare fraud](../trees-on-rare-fraud.md). [Another reader has checked them](after-the-first-release.md#other-tests).

| test | change | why |
| --- | --- | --- |
| `test_what_histograms_show.py` | A row counts as exposed at 60 bits, which is what ten of 64 bins were. There is a third attack, and a table with an outlier | A slot can now hold up to four bins, and says so much less. With one bin in a slot, the measure is the old one |
| `test_a_total_is_random_if_it_lacks_a_member_or_its_reader_is_not_one` | It takes all cells between the tag and the sign, and one more round | Spare cells are no longer zeros |
| `test_a_total_that_outgrows_its_unit_is_summed_again` | It makes the first unit too fine through another function | The old one is gone |
| `TestTheBestSplitKeepsTheRules` | The noise is given as a deviation, and not as a variance with its handicap | `Rules` has changed |

The case of swapped columns is back, in `test_an_array_with_swapped_columns_is_refused_and_can_be_put_right`.

`test_a_stranger_that_keeps_interrupting_undoes_no_step` first bounded the number of intrusions, which grows with the machine's
load. One commit raised that bound from 8 to 30. It now notes every step that a member begins: none may go back, and no more may be
repeated than there were intrusions. The bound of 30 stays beside that.
