# Bug 619: a new shape shares a private list under the name of the whole

Status: fixed.

An independent tester of secrecy found it at 52238234. `head.0` and `head.1` were local. One operator added a shared `head`, and `Bank.submit` sent the list as that tensor.

**The cause.** The check of consent compared whole names.

**The fix.** It is that of [bug 618](618-a-dropped-layer-is-shared-again.md).

**The test.** `TestWhatWasKeptAtHomeLeavesOnlyWithConsent`, and `test_a_private_tensor_is_not_sent_under_the_name_of_its_twin`.

**What it cost.** Nothing more.

**The attack.** None has been made yet.
