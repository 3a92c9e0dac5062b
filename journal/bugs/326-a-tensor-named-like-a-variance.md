# Bug 326: a trained tensor with `var` in its name never leaves zero

Status: open.

An independent tester of leads that came from reading found it (leads 14). `raw_variance` stayed at 0 where it should have reached -0.003.

**Cause.** `RaiseVariances` goes by the name alone. A fix must still give the same bits for rounds that have published.

CI has no test that shows it yet.
