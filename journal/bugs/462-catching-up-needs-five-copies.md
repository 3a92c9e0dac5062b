# Bug 462: a bank that catches up needs five copies of the base

Status: fixed.

An independent tester of the clients found it. A bank that had missed three rounds could not fetch on a disk of the promised size.

**Cause.** It kept the two bases that it had last used, and the two newest.

**Fix.** Before each step of catching up, it keeps only that step's start, and the bases from which a move may still come. That costs a sync for each missed round.

**Test.** The tester's script passes. The project has none yet.
