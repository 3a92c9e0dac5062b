# Bug 427: A key holder on a modest link never catches up

Status: fixed.

An independent tester of overload found it (stress 3).

[Bug 421](421-busy-holders-are-taken-for-absent.md) has the cause, the fix and the test.
