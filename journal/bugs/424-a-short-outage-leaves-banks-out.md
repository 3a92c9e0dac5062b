# Bug 424: A short outage leaves punctual banks out

Status: fixed.

An independent tester of overload showed it (K46). Four banks that needed 2 s began 9 s before the deadline. A pause or restart of all nodes, a failover, or absent key holders left all four out.

[Bug 423](423-saturated-nodes-leave-banks-out.md) has the cause, the fix and the tests. A bank that cannot reach a sound cluster is still late, since no node can tell it from one that stays away.
