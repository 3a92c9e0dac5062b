# Bug 635: a node's start grows with the square of the retained rounds

Status: fixed for the start. Each change of the head still goes through all retained rounds.

An independent tester of the limits found it at 52238234. It breaks §F3 and §F13 at the 10,000 rounds that the manual allows.

**The steps.** With 10,000 retained rounds a start took 58 s. On a third of a core no node had joined after 400 s, since each read of the ledger ran out of time and began again.

**The cause.** For each round that it read, a node compared the key with that of every other round, to share their parameters, and did not stop at the first match.

**The fix.** It stops there. The tester measured 13 s with that change on a third of a core. A cluster whose retained rounds have many different keys still pays for each.

**The test** is `TestReadingARoundCostsNoMoreBesideManyOthers`. It costs nothing.
