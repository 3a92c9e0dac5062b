# Bug 694: With a low eta, early stopping by auc keeps one tree

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** With `eta=0.005` the reported area stayed at 0.5, and jobs ended with one tree.

**The cause.** The 512 thresholds were fixed, and the first trees moved no row across one.

**The fix.** They are spread over the margins that the trees so far can give.

**The test.** `test_the_areas_see_the_smallest_steps`.

**The cost.** A few more rounds before a stop.

**The second cause.** A later run of the script stopped two jobs early again. Trees that grow side by side choose nearly the same splits, so the area can stand still for five rounds. Early stopping by an area now waits `max_depth` rounds longer in the pipeline. That left one of the four jobs, whose steps were smaller than what the noise does to a ranking, so it waits 0.1 / `eta` rounds if that is more. That constant was chosen after seeing these tables, and tried on no others (`test_early_stopping_by_an_area_waits_for_the_trees_that_grow_side_by_side`). A longer standstill can still stop a job.
