# Bug 429: Revoking the nodes' present authority ends the rounds

Status: fixed.

An independent tester of the rounds found it (rounds 5).

No voucher counted afterwards. A node now refuses to revoke the authority of its own certificate. If vouchers do not count for some other reason, the status names each node and the reason, where it said that the round was about to publish.
A round that is due is no longer said to open "in 0s".

The tester's script passed once on real nodes. The tests are `TestTheNodesPresentAuthorityCannotBeRevoked`, `TestTheStatusSaysWhoseSignatureDoesNotCount` and `TestARoundThatIsDueIsNotSaidToOpenInNoTime`.
