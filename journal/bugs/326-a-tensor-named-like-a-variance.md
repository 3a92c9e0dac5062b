# Bug 326: a trained tensor with `var` in its name never leaves zero

Status: partly fixed.

An independent tester of leads that came from reading found it (leads 14). `raw_variance` stayed at 0 where it should have reached -0.003.

**Cause.** `RaiseVariances` went by the name alone.

**Fix.** In a model of differences, a bank that has a negative value there [disputes the tensor](../single-flags.md), and it is then not raised.

**Test.** `test_what_a_name_suggests_holds_only_while_the_weights_bear_it_out` and `TestOneBankCanDisputeATensor`.

**What is left.** Whole weights have no flags. There a step below zero is lost if it is within the error bound, which is under 5e-6 by default. `test_whole_weights_that_are_named_like_a_variance_leave_zero` is expected to fail.
