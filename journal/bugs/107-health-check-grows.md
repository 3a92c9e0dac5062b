# Bug 107: A node's health check grew with every round

Status: mended.

## How it showed

In [a run of 5,000 rounds](../five-thousand-rounds.md), a node's `/readyz` took some milliseconds longer than its `/healthz`. Counting what the node lacks took 0.1 ms with 500 manifests, 2 to 3 ms with 5,000, and over 40 ms with 50,000.

## The cause

Each check listed every manifest that the node must keep, and looked each one up. Manifests are kept for good.

## The fix

The node remembers the round up to which all of them are verified, and looks only at the later ones. It starts again from the first if any manifest fails, if it is told to read its files again, or if the nodes or the orders change.
The count then takes about 0.006 ms with 5,000 manifests or 50,000. A drain does not use this shortcut. While a manifest is lost, each check still goes through those after it.

## The test

`TestAHealthCheckPassesOverOldManifestsOnlyWhileTheyAreSound` in `internal/node/blobs`. It looks at what the node remembers, so it does not compile without the fix.

## What it cost

Nothing that we know of.

## The attack

An independent check compared the count with the full one after each of 18,000 random steps: failed reads and writes, forgotten files, orders to read again, nodes added or marked down, and a latest round or a restore
that was forged and taken back. They never differed. That test was not kept. By reading, a failure during a check makes the next one start again from the first manifest.
