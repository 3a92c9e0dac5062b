# Bug 587: Four simulated runs of the final check fail

Status: open.

The independent checker of the promises found them, among 90,000 seeds. None has been shown on real processes, and none lost an update.

In two, a node gave up a sound copy of a result just after a fault had struck another copy. In the other two, a round waited longer than the simulation allows. [The final check](../final-check.md#the-simulation) has each seed, its commit, and what is known of its cause.

There was no time to try a fix. No test is expected to fail, since a seed replays only at its commit.
