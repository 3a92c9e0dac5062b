# Telling a stopped node from a slow one

**Since then** a node that is only slow sends [heartbeats](budget.md), so most of these pings are not needed.

## The problem

A paused node accepts connections and says nothing. A saturated node does the same for many seconds, and so does a
straggler's own link. A request timeout that is short enough to keep a pause within the 5 s receipt wait would, under load,
make every bank resend everything, which is how a busy cluster collapses.

## Options

- **A fixed timeout for a piece.** A 2 MB piece honestly takes from 40 ms to 40 s. No value works. Not built.
- **Hedging**: send the piece to a second replica after a delay. It doubles the bytes exactly when the cluster is busy,
  and on the bank's own link. Not built.
- **Ask.** When a call has moved nothing for 0.7 s, ping that node on another connection. A ping waits for no queue, disk or
  ledger. Give up only if it fails too (`transport/liveness.go`). Nodes use the same code towards each other.

## Result

A pause costs about 2 s, once, for each bank. On 30 virtual machines with a replica paused at the close, p99 added wait was
3.5 s, against 1.2 s with no fault. A node stays suspect until a ping in the background succeeds, so nothing waits for it twice.

## What went wrong

A ping needs a TLS handshake, and with thousands of banks the handshakes were themselves the overload: clients took a
busy node for a dead one, and their pings leaked sockets. [scale.md](scale.md) has that story.

A bank whose own link froze for 2 s took every node for stopped. It now pings two others before it gives one up ([bug 115](bugs/115-a-link-that-freezes.md)).

After a replica is replaced, a straggler's acks from it are void. It asked the *replacement* for new ones, which did not have
the pieces yet, and so sent them again over its 1.6 MB/s link. That put the p99 receipt wait of a round with a kill at 4.85 s.
It now asks a replica that acked before.
