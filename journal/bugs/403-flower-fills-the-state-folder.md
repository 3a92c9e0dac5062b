# Bug 403: With Flower and PEFT, the state folder grows in every round

Status: fixed.

**Found by** an independent tester of the training connectors ("training 16").

**How it showed.** Each round left another file of 31 MB.

**The cause.** PEFT's unused copy of a random classifier counted as a new frozen model. Each resume of a Trainer also copied the head.

**The fix.** The record leaves out the same tensors as the check. A resume whose hashes match makes no copy.

**What it cost.** Nothing.

**The test** is `test_pefts_unused_copy_of_a_random_classifier_leaves_no_file_behind`.
