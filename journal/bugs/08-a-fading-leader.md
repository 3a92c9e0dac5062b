# Bug 08: A leader that lost its links one by one took the ledger with it

Status: mended.

## How it showed

The leader of five voters lost one link after another. It took the vote from each sound node, which deleted its log. When the leader died, four sound nodes had no ledger.

## The cause

The leader took its own failure to reach a voter for that voter's death, and so kept its majority to the end.

## The fix

Before a silent voter counts as down, the leader asks the live voters whether they reach it. If one has within 3 s, it keeps its vote, and Raft replaces a leader that has lost its majority. A node that does lose its vote sets its log aside.

## The tests

`TestSoundNodesOutliveALeaderThatLosesItsLinksOneByOne`. `TestDisasters` has the fault too, but with a model of the leader's probes.

## What it cost

One more route on the peer port, and up to 0.75 s more before a silent voter loses its vote.

## With packets really dropped

The scripts that found the bug were run again, with each node in its own network namespace, on a busy machine. The leader lost its links one by one and then its power, once with five nodes and once with three.
No sound node lost its vote or its log while it faded, and rounds went on without it.

## The attack

An independent check read the leader's probes, for a voter whose disk hangs, one that has restarted, and links that fail one way. It found nothing. It ran the simulation's fading leader, and no real one.
