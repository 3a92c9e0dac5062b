# Bug 713: `check_initial` refuses what `submit` takes

Status: fixed.

An independent tester of the clients found it at 52238234. Nested arrays, or a `state_dict()` with a counter, could not be shown as the pinned weights.

**The cause.** Neither it nor `digest_of` flattened a tree, or set buffers aside.

**The fix.** Both do so now.

**The test.** `test_the_initial_weights_can_be_shown_in_any_form_that_submit_takes`.

**What it cost.** Nothing.

**The attack.** None has been made yet.
