# Bug 268: A bank that does not read its answers keeps a node's door shut

Status: mended.

## How it showed

An [attack on the door](../attack-on-the-door.md) found it by reading. In a cluster of three in memory, one bank's answer was then held up for 30 s, as a full connection would hold it.
In 5 of 10 runs another bank waited until the round had closed, and in 3 more six receipts took over a second. Nobody filled a real socket at the right moment, which takes a hostile client.

## The cause

A piece kept its turn, and counted as work under way, until its answer had been written. On a quiet node one such piece is the median, so the door stayed shut.
The answer waits for a heartbeat that is being written, and that write had no limit. So the door could stay shut for as long as the bank kept its connection.

## The fix

A piece's turn ends before its answer is sent, as that of a repeated ack already did. A connection that takes no heartbeat for 30 s is closed.
That costs a timer for each beat. An honest caller's link can freeze without this, since the kernel takes the beats.

## The tests

`TestABankThatDoesNotReadItsAcksHoldsNobodyUp` failed in 8 of 10 runs without the fix, and in none of 40 with it.
`TestACallerThatReadsNoHeartbeatCannotKeepItsHandler` fails without the limit.
