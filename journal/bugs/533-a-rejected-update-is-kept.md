# Bug 533: A bank trains on from an update that the screen has rejected

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** An update of 1.9 times the limit was rejected. So was that of each restart, also after an abandon, and with a quorum of all no round published.

**The cause.** The bank kept every update of up to twice the limit to train on from, since the screen may pass such a one.

**The fix.** It drops the update once that is rejected, if its own norm is above the limit. A node that only claims a rejection cannot make it drop a sound one.

**The test** is `test_a_restart_does_not_train_on_from_a_rejected_update`.

**What it cost.** Nothing that was measured.
