# Bug 583: A bank that is revoked during `submit` is refused, and its update counts

Status: fixed.

The final check found it, in run 483204 of `make check-promises` at 3f7b5c18, in two models at once (§C2). The bank was revoked two seconds into a `submit`. The call ended as a plain `forbidden`, and the round published with that update. The sum was a true one.

**The cause.** A commit that lands before a revocation stands. By the code, the bank's next call, to repeat the commit or have it confirmed, is then refused, and that refusal ended `submit` as if nothing had been sent.

**The fix.** No node answers a revoked bank, so it cannot learn the outcome. If it has signed a claim in this call, the message now says that the round may still count the update. The code stays `forbidden`, since trying again is of no use. The check excuses only a refusal with those words, in a call that overlaps that bank's revocation. A program that reads only the code is still not told.

The test is `TestABankThatIsShutOutAfterItsCommitHearsThatItMayCount`, which failed before. A seed does not fix a run's timing, so that run was not repeated. The fix costs nothing.
