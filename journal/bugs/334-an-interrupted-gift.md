# Bug 334: an interrupted snapshot counts as given

Status: fixed.

An independent tester of leads that came from reading found it (leads 19). Each keeper was restarted between two chunks. `sealedsum base` succeeded, and no node had the weights.

**Cause.** A keeper answered a chunk of a snapshot that it did not know with "no more wanted", which is also how it says that it has all.

**Fix.** It gives that answer only if it holds that snapshot or a sound newer one, and `not_held` otherwise. The operator's command then offers it again, and a bank goes to the next keeper.

**Test.** `TestAKeeperDoesNotCallAGiftDoneThatItHasForgotten`. It cost nothing.
