# Bug 603: `bank list` omits a bank that is not enrolled

Status: fixed.

An independent tester of the operator's tools found it at 52238234.

**The steps.** A bank had its kit, and was not yet enrolled, when the authorities were replaced. The list did not name it, and after the renewal it could not connect.

**The cause.** Banks were listed only from the roster.

**The fix.** A bank that has a letter or has called, and is not on the roster, is listed with the other members.

**The test.** `TestScripts/who-lacks-a-renewal`.

**The cost.** Nothing.
