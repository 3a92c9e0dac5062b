# Bug 137: Behind narrow links, nodes keep taking each other for stopped, and no upload finishes

Status: mended.

## How it showed

A run with an attempted mend of [bug 120](120-a-rush-holds-a-straggler-back.md) stood still for ten minutes. An independent check then looked for that standstill without the attempt.
Five real nodes had 20 banks, which all began at once, with 2 MB each. The relay of `lab/promises` limited what each node could take from the others. Each row is one run, on a loaded machine.

| into each node | one copy of everything needs | outcome |
| --- | --- | --- |
| 700 kB/s | 11 s | all had receipts by 45 s; 111 copies were given up as "stopped" |
| 250 kB/s | 32 s | no receipt after 150 s; each bank had sent its update about three times |
| 250 kB/s, with a trace | 32 s | no receipt after 100 s; 1,460 copies were given up as "stopped", and none was acked |
| 100 kB/s | 80 s | no receipt after 150 s |

It costs time, and breaks §Q10. No receipt was given, so none was lost. Whether the cluster recovers by itself after a longer time was not tried.

## The cause

1. The kernel takes a small piece at once, so the node that copies it sees no progress. After 0.7 s it pings, and the ping shares the full link. In the trace most pings took 3 to 10 s.
2. A node is patient for four times as long as its peer's *last* ping or handshake took. Each new copy needs a new connection, and its quick handshake wipes out what the slow ping had shown.
   So nearly every copy was given up after 2.2 s.
3. What the kernel has taken of such a copy still crosses the link. The late ping succeeds, the banks ask again, and the next copies join the old ones. So the link never drains.

The relay lets the first message of a connection pass at once, and a caller's handshake waits for no other. It also has large buffers. A real link that serves each connection in turn, or new ones first, is somewhat like that.
On a link with one queue, handshakes are slow too, and the second step may not happen. No real link was tried. The run that first stood still left no trace, so that it had this cause is likely, but not shown.

## The test

`TestACopyCrossesACrowdedLinkOnWhichHandshakesAreQuick`, in `internal/shared/transport`, shows the first two steps, with a model of the link. With slow handshakes the same copy arrives.

## The first attempts

Three were built and tried on the real case. **None was kept.**

| what was built | at 250 kB/s, after 100 s |
| --- | --- |
| 1. A slow ping is remembered for 30 s, whatever comes after it. The test then passes. | no receipt; 43 copies were given up as "stopped", and 54 were acked |
| 2. For a minute after a late ping has succeeded, no call to that node is given up as "stopped" | no receipt; 62 were acked |
| 3. A node never gives a call up as "stopped", to see what is left | no receipt; 48 were acked |

At 700 kB/s, the first gave up no copy as "stopped", and all banks had receipts by 38 s. But a node that was paused answers one ping late too. Its next pause within 30 s would cost 10 s and not 2 s, which is too long for the wait for a receipt.

So patience is not enough. With it, most copies took 30 to 60 s, because so many were under way at once. Many then met the limit of 60 s, were overtaken by a third copy, or were refused because their replicas had changed.
That is the cause of bug 120 too. A mend must limit the copies that are under way to what the link carries. It should also remember a slow link after several slow pings in a row, and reset the connection of a copy that is given up.

## The fix

A node that is at work on a call sends heartbeats on that call's connection, so the copy is neither pinged for nor given up. Two slow pings in a row are remembered, whatever handshake follows.
A copy that is given up resets its connection. Third copies and trials have a budget, and the door lets few uploads in. [The entry](../budget.md) has what each gains.

The case above is now `uploads-finish-behind-narrow-links-between-nodes`, in `lab/promises`. At 250 kB/s all twenty banks had receipts after 53 s.

## The attack

Not attacked yet.
