# Bug 424: A short outage leaves punctual banks out

Status: open.

An independent tester of overload showed it (K46).

[Bug 423](423-saturated-nodes-leave-banks-out.md) has the cause, and a patch.
