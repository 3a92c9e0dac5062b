# Bug 510: A site that nobody can call never stays down

Status: fixed.

An independent tester found it while attacking the fix of [bug 419](419-an-outage-fills-the-disks.md). On nine nodes in three sites, a firewall dropped all calls into one site, whose nodes could still call out.
Submits then ended as `unavailable` after 62 to 98 s, or took up to 142 s, in three runs of three. The rounds did publish. With a cut both ways, receipts took 13 s and then 1 s.

The other sites mark those nodes down. But they reach each other and the voters, so they clear each other's marks within a second (`watchNeighbours`), and receipts wait for their copies again.

## The fix

Each node tells in its health which of the nodes that it watches it has just found fit. Before a node clears a mark, it asks the marked node's three watchers, and leaves the mark if most of them have not.
A watcher that is silent, out of touch or cut off from the voters objects to nobody.

The first attempt had watchers tell whom they found *unfit*. It passed in memory, and failed in four runs of four on real processes: a mark changes the ring, so a marked node has new watchers, and they had not probed it yet.

## The test

`TestNodesThatNobodyCanCallDoNotClearEachOthersMarks` now runs all five nodes. On nine real nodes with the same cut, the first receipt took 13 to 15 s and the next three 1 s or less, in five runs of five.

## What it cost

Three more probes before a mark is cleared, and the wait for a second watcher's next probe. In those runs all nodes were back within a second of the cut's end.
