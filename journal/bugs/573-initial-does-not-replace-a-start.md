# Bug 573: `initial=` does not replace a start once the bank has called `exchange`

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** A bank had trained from wrong weights, and had sent nothing. All banks then began from one file, and all refused round 1.

**The cause.** The bank loaded its last update over the file, with that update's start.

**The fix.** An update from other weights than the file's is dropped, with a warning.

**The test** is `test_an_update_from_before_any_result_overwrites_no_new_start`.

**What it cost.** That update's training.
