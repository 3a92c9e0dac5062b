# Bug 510: A site that nobody can call never stays down

Status: open.

An independent tester found it while attacking the fix of [bug 419](419-an-outage-fills-the-disks.md). On nine nodes in three sites, a firewall dropped all calls into one site, whose nodes could still call out.
Submits then ended as `unavailable` after 62 to 98 s, or took up to 142 s, in three runs of three. The rounds did publish. With a cut both ways, receipts took 13 s and then 1 s.

The other sites mark those nodes down. But they reach each other and the voters, so they clear each other's marks within a second (`watchNeighbours`), and receipts wait for their copies again.

`TestNodesThatNobodyCanCallDoNotClearEachOthersMarks` is expected to fail. No fix has been tried. One way would be that a node which is marked down clears no mark while a node in service watches that neighbour too.
