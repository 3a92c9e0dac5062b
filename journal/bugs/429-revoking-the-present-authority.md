# Bug 429: Revoking the nodes' present authority ends the rounds

Status: partly fixed.

An independent tester of the rounds found it (rounds 5).

No voucher counted afterwards. A node now refuses to revoke the authority of its own certificate. If vouchers do not count for some other reason, the status still says that the round is about to publish.

The tester's script passed once on real nodes. The project has no test of its own yet.
