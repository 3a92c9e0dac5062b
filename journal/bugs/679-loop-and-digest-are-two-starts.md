# Bug 679: a training loop and a bank that gives `start=digest_of(base)` can never share round 1

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. Both had the very same weights, and every fetch said that one had another start.

**The cause.** A loop signs hashes of the signs, the types and the values, so that banks with different types can be compared. The manual has other banks sign the plain digest, which matched none of those.

**The fix.** A loop gives that digest too. Three of the five bytes that its tag has for the types now match three bytes of the plain digest's tag, which is unchanged.
To make the two tags equal would have set loops of 0.1.0 against newer ones in a first round.

**The test.** `test_a_loop_is_compared_with_a_bank_that_names_its_start_by_the_digest`.

**The cost.** One more hash of the base in round 1. One pair of unlike starts in 8 million passes. One pair of unlike types in 65,536 is compared exactly, and so is refused.
