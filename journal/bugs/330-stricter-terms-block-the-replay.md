# Bug 330: After stricter terms, a bank without its state cannot catch up

Status: fixed.

An independent tester of models of differences found it (differences 9).

**Cause.** The way from the snapshot passed through a round with the old terms, which the bank refused.

**Fix.** A bank passes through such a round if it then compares the result with a tag that a round under its own terms has pinned. It still refuses to fetch the weaker round itself.

**Test.** `TestABankCatchesUpThroughARoundWithWeakerTerms`.

**Cost.** Nothing that was noticed.
