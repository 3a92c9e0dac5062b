# Bug 519: A restore cannot publish a key that a renewal had overtaken

Status: fixed.

**Who found it.** An independent tester of the operator's tools, on real processes.

**How it showed.** A renewal was published while a new key waited. Then came a backup, the key's publication, and the loss of the cluster. The restore refused the key's file as older than the backup's letters, blamed the authority's clock, and opened no round.

**The cause.** It always published the key before the newest letters.

**The fix.** In that case it publishes the newest letters first. That costs nothing.

**The test** is `a-renewal-overtakes-a-key` in `TestRecovery`.
