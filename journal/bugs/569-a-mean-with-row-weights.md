# Bug 569: The weights of `mse_loss` and `l1_loss` void the privacy budget

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** With `weight=`, one row moved the clipped sum by 174 norms. An epsilon of 0.38 allows 59% of guesses about that row to be right, and 99% were.

**The cause.** These losses divide by the sum of the weights. The budget knew that only of the losses for classes.

**The fix.** It also refuses a sum of products that is divided by the sum of their factors, whoever wrote it.

**The test** is `test_a_loss_that_divides_by_the_rows_weights_is_refused`.

**What it cost.** A masked mean of that form is now refused too, as it should be. Other losses that mix rows are still the program's to avoid.

**The attack** found that weights that are whole numbers passed, and that constant weights of tasks were refused. Weights of any type now count, but only if they differ between rows, and there are as many for each row of the step.
`test_weights_of_tasks_are_not_taken_for_those_of_rows` failed without that. A batch with no more rows than there are tasks can still be refused.
