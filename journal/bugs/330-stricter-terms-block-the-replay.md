# Bug 330: after stricter terms, a bank without state cannot catch up

Status: fixed.

An independent tester of the model of differences found it (differences 9). The fetch said `unavailable` for good.

**Cause.** The way from the snapshot led through a round under the old terms.

**Fix.** Such a round is replayed if the outcome is compared with a tag that a round under the bank's own terms has pinned. Fetching that round itself is still refused.

**Test.** `TestABankCatchesUpThroughARoundWithWeakerTerms`. It cost nothing.
