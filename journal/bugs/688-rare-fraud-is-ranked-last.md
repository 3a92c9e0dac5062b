# Bug 688: With default parameters, trees can rank frauds last

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** With 0.15% fraud and a clear signal, the ROC area was 0.036, against 0.962 for XGBoost on the pooled rows. Nothing warned of it.

**The cause.** A leaf's Newton step had no limit. With rare fraud it was about 65, which took thousands of honest rows to a probability of 1, and the next step threw them back. Nothing looked at the result.

**The fix.** Where the margin is a logarithm, no tree moves it by more than 1. Such a step changes h by at most a factor of e, so it lowers the loss. `reg:pseudohubererror` steps by a bound on its h. A job also ends with one more sum, of the change in the training loss. If that has risen, or no tree has split, every member gets `BadUpdate`. Labels that never vary still give their constant, with a warning.

**The test.** `test_no_step_overshoots_with_rare_fraud` and `test_every_member_is_told_why_a_job_has_no_model`.

**The cost.** One round for each job. With a high `eta`, the first trees take smaller steps.

**The attack.** An independent tester found that the new check refused a good `reg:pseudohubererror` model. It weighted rows down by the first limit on h, which a row passes once it is well fitted. Now only g is limited there (`test_placeholders_among_the_labels_do_not_spoil_a_robust_regression`).
