# Bug 637: a site that cannot call out stops a busy round

Status: open. No fix has been tried yet.

An independent tester of the core found it at 52238234. It breaks §F19 and §F27. No receipt is lost, and no sum is wrong.

**The steps.** The two nodes of one site answer calls, and cannot make any to the other sites. The round does not publish while that lasts, and the status may advise revoking the four sound nodes.

**The cause.** They are set aside as laggards, and taken back at once, since the probation counts from before the mark. That rule acts only once in a round. And a node blames itself only if none of its sources answers, though its neighbour does.

**The fix to try.** Count the probation from the mark, let the rule mark the same nodes again, and count only the nodes that have the sum.

**The test** that is expected to fail is `TestARoundGoesOnBesideASiteThatCannotCallOut`.
