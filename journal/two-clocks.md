# Two clocks close a round

**The problem.** Each node timed the round for itself, and the first whose clock reached the deadline closed it for everyone.
A running node uses its monotonic clock, but across a restart it has only the wall clock. An independent check of 6ec6afc
restarted one node with its clock two hours ahead. A round of one hour closed within seconds, and refused a bank.

**Why the simulation missed it.** It had both ingredients, clock jumps and restarts. But its oracle never looked at the time of a
close, because we had told ourselves that clocks "decide only when a step is tried". For a bank that is left out, when is what matters.
The oracle now checks that no round closes before its deadline unless every bank is in, and that none opens before the cadence, unless
two machines have restarted with their clocks ahead. A new fault steps a clock across a restart. On the old code, 8 of the 12 seeds of
`TestOneWrongClockHurriesNoRound` fail, and 2 of the first 200 ordinary seeds. The planted bug "one clock decides" keeps the check honest.

**The options.** None was timed.

| option | why not, or why |
| --- | --- |
| Forget the opening at a restart | Restarting the nodes in turn could put a close off for ever. It does nothing about a clock that runs fast. |
| Save the monotonic age every few seconds | Every outage would be added to the round. It does nothing about a fast clock either. |
| Two nodes each record "overdue" in the ledger | One more transaction at the deadline, which makes the receipts under way start again, just when they are most numerous. |
| **Ask a neighbour** | One round trip, and nothing new in the ledger. |

**The choice.** When a node's clock reaches the deadline or the cadence, it asks its three neighbours how old the round is by theirs.
The first to agree lets it go on. A node never copies another's clock, so an error cannot spread. This needs nothing that a round
did not need already: a cluster has at least three nodes, and a receipt takes two that can reach each other.

**What is left.** Two wrong clocks can still close a round early, for instance if a time server steps every machine and two nodes
restart in that round. The simulation cannot make a monotonic clock run fast; to the rule that is the same wrong age.

**Siblings.** The file that records the opening had no checksum. A failed read of a segment's header, or of its last record, was taken for
a torn write, and the piece stayed missing until the next restart. A data folder that could not be examined counted as unused. All three are mended.
