# Bug 534: A new shape that ends FedAdam takes the model back by a round

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** The base was 0.328, and the new program trained from 0.239, with no error.

**The cause.** It loaded the last round's plain average, since it had no settings to take Adam's step with.

**The fix.** A bank notes FedAdam's settings beside its checkpoint, and takes that last step with them. Without the note it refuses, and says how to write one.

**The test** is `test_the_last_step_of_fedadam_is_taken_after_a_new_shape_has_ended_it`.

**What it cost.** A bank that joins in just that round needs another's note.
