# Bug 598: a restore is refused while the authorities are being replaced

Status: fixed.

An independent tester of the operator's tools found it at 52238234.

**The steps.** Between `cert rotate` and its `publish`, a restore said that the authority had not confirmed it.

**The cause.** The warrant and the confirmation were signed with the new key, which a lost cluster cannot bring to anybody.

**The fix.** They, and the permit of a recovery, are signed with the oldest active key, as the letters that announce the new one are.

**The test.** `TestRecovery/what-the-operators-last-meant`.

**The cost.** Nothing.
