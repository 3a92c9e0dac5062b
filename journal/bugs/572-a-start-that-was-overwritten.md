# Bug 572: With `round=0` and a new shape, two starts are blended

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** All banks loaded a new release with one more layer. One had sent to the abandoned round 1, and round 2 was 0.061 from the common start, with no error. With FedAdam, all banks refused that round even from one seed.

**The cause.** That bank loaded its old update over the new weights, and still signed those. With FedAdam it signed the hash of the old shape's tensors.

**The fix.** It keeps the update only if every start that it signs has the update's initial weights. A recorded hash is used only for the same shape.

**The test** is `test_an_update_from_before_any_result_overwrites_no_new_start`.

**What it cost.** A half-trained model that is restored into a new shape goes on from its own weights, and not from its last update.
