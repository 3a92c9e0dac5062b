# Bug 486: A node that dies behind a cut between two sites is never marked down

Status: fixed.

An independent tester of the core found it on nine nodes. No bank got a receipt until the cut healed.

All three of the node's watchers were in the site that was cut from it, and a watcher marks nobody across a cut.

If a node's watchers share a zone, the next node from another zone now watches it too. That costs a few more probes. The test is `TestEveryNodeIsWatchedFromTwoZones`.

## The attack

Another independent tester of the core showed the same stop on five nodes, in three runs of three. The second zone that watched the dead node was its own, which reached only two of five voters.

While two zones are cut from each other, the nodes of a third now watch every node of both. That costs each of them one probe a second for each such node, until the cut heals. [A jury](../stand-ins.md) has since replaced that, and the test is `TestOneSideOfACutSitsOutAndNobodyIsMarkedDown`.
