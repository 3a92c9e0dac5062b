# Bug 621: an operator learns a sign in each bank's update

Status: fixed.

An independent tester of secrecy found it at 52238234. One operator stated that a bias is `non_negative`, and saw which three of ten banks the next round lacked.

**The cause.** A role can refuse an update by its values, and a change of it needed no consent.

**The fix.** A tensor that banks had before becomes non-negative, constant or tied only after `model accept --restrict`. That is checked before any value is. A constant has at most three checksums, where an order by hand could hold thousands of guesses.

**The test.** `TestANewDemandOnOldValuesNeedsConsent`, and the script `sealed-layout`.

**What it cost.** One more consent for such a shape, also from a bank that joins after it. A new shape can still change the recorded frozen weights and settings without consent, and so test one guess at those.

**The attack.** Reading the fix again showed that an old consent to share a tensor covered a new sign, if a shape made it local in between. It now covers only a tensor that was never shared.
