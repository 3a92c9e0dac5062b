# Bug 270: One slow node holds banks up at the other nodes

Status: open. It costs only time.

## How it showed

With one link at 0.5 MB/s, the slowest receipt sometimes took 8 to 9 s, against about 3 s before the door ([budget](../budget.md)). The old gate shut only when two nodes were behind, and its test was removed with it.
On virtual time, with ten banks a second and one copy in four taking 1 s, a bank now waits about 0.9 s at a node that has nothing else to do. With no slow copy, none waits.

## The cause

The door looks at the median age of the pieces under way. Quick pieces are gone at once, so nearly all that are under way are those for the slow node, however small their share.

## Why it is not mended

The gauge would have to know which node each piece waits for, and leave the slowest one out. That changes what the door sees on narrow links, so it needs the overload runs again. It has not been tried.

## The test

`TestOneSlowNodeHoldsNobodyUpAtAnother` is expected to fail. `TestALightLoadWaitsForNothing` is its twin without the slow node. A fix must give the former a way to name each piece's node.
