# Bug 435: Calls outlast `--retry-for` while the nodes wait for their ledger

Status: fixed.

An independent tester of overload found it (stress 4).

A node that had not joined kept each newcomer for 25 s, which banks counted as time in a queue. It now turns them away at once, as `unavailable`.

In the tester's script all 150 calls then ended within 6 s. The test is `TestANodeThatIsStartingKeepsNoNewcomerWaiting`.
