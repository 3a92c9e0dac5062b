# Bug 423: Saturated or killed nodes leave punctual banks out

Status: open.

An independent tester of overload showed it (K41).

The close looks only at the quorum and the round's age.

[A patch](../time-that-is-owed.patch) has each node count the time that it took from each bank, and puts the close off by at most one more deadline if two nodes have seen a delay. With it the tester's three scripts passed once each. It is not applied, since the project's own tests have not been run on it, and §Q2 says that a failover counts towards the deadline.
