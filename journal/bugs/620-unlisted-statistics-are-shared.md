# Bug 620: a new shape shares running statistics that the founder had not listed

Status: fixed.

An independent tester of secrecy found it at 52238234. Updates had statistics that the layout lacked, which stayed at home. After one reshape the same call sent them.

**The cause.** No layout had listed them as local.

**The fix.** It is that of [bug 618](618-a-dropped-layer-is-shared-again.md).

**The test.** `TestWhatWasKeptAtHomeLeavesOnlyWithConsent`, and `test_a_private_tensor_is_not_sent_under_the_name_of_its_twin`.

**What it cost.** A new layer whose running statistics are to be shared needs consent too.

**The attack.** None has been made yet.
