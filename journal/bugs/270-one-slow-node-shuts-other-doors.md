# Bug 270: One slow node holds banks up at the other nodes

Status: mended.

## How it showed

With one link at 0.5 MB/s, the slowest receipt sometimes took 8 to 9 s, against about 3 s before the door ([budget](../budget.md)). The old gate shut only when two nodes were behind, and its test was removed with it.
On virtual time, with ten banks a second and one copy in four taking 1 s, a bank now waits about 0.9 s at a node that has nothing else to do. With no slow copy, none waits.

## The cause

The door looks at the median age of the pieces under way. Quick pieces are gone at once, so nearly all that are under way are those for the slow node, however small their share.

They also hold the turns, and make their number shrink, so leaving them out of the median would not have been enough.

## The fix

Each piece names the node that gets its copy (`admission/laggards.go`). A node lags if its copies take three quarters of the time allowed, while those to at least half of the nodes take under half of that.
Its pieces then give up their turns and leave the gauge, but their memory still counts. A slow disk here, or links that are all narrow, make every node slow, so nothing is set aside.
Half of the nodes may lag, and not just one, because that is what a node sees when one site of three goes silent.

## The tests

`TestOneSlowNodeHoldsNobodyUpAtAnother` and `TestASilentSiteHoldsNobodyUpButMostNodesBeingSlowDoes`, both on virtual time.
