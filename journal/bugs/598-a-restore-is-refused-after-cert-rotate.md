# Bug 598: a restore is refused while the authorities are being replaced

Status: fixed.

An independent tester of the operator's tools found it at 52238234.

**The steps.** Between `cert rotate` and its `publish`, a restore said that the authority had not confirmed it.

**The cause.** The warrant and the confirmation were signed with the new key, which a lost cluster cannot bring to anybody.

**The fix.** They, and the permit of a recovery, are signed with the oldest active key, as the letters that announce the new one are.

**The test.** `TestRecovery/what-the-operators-last-meant`.

**The cost.** Nothing.

**The attack.** An independent tester of the fixes found two more ways in. `deal --refound` certified the new nodes with the new authority, and the letters of a key that was made after `cert rotate` had only its signature. Until the renewal that ends that step, the former authority now certifies new founders, and signs the letters that a confirmation carries. `TestNewFoundersHaveTheOldAuthoritiesUntilTheRenewal` and the same script test that.
