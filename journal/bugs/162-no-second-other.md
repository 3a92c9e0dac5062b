# Bug 162: With two nodes left, one that loses its disk waits for ever

Status: mended.

## How it showed

An independent check of the mend of [bug 135](135-deleted-order-goes-unnoticed.md) found it, on real processes. One node of three was revoked, and the other two went on. Then one of those lost its disk.
It caught up with the ledger, and both nodes said that they were ready. But it served no bank, so no bank could submit. Before that mend, the rounds went on.

## The cause

A node with an empty disk waited until two others had told it of the orders, and there was only one other. It gave a reason only if some node was silent.

## The fix

One answer is enough if the node knows of no other node that has not been revoked (`possibleWitnesses` in `control/hidden.go`). A forger can shorten the ledger's list of nodes.
So those in the node's own kit count too, and so do the ledger's voters and the nodes that it has heard from. `/readyz` names any of them that has not answered.

## The tests

`TestANodeWithAnEmptyDiskTakesTheWordOfOneOtherOnlyIfTheRestAreRevoked` fails without the fix, and also if the kit's nodes are left out. The case that showed the bug passes on real processes, with and without an added model.

## What it cost

A liar can be the only witness of an empty disk if every other node in that one's kit has been revoked. It must also keep every node that was added later off the list, out of the voters, and from calling. That belongs to what is left of bug 135.

With an existing etcd, such a node still waits for two others' word on restores, and says so. It did that before too.

## The attack

An independent check found no fault in the fix. The test fails without it. On real processes, with an added model, rounds went on when either of the two nodes lost its disk, and when a fourth founder had been drained and removed.
A node still waited, and named them, when the other nodes of its kit were dead but not revoked. No lying node was run.

It also tried the runbook's remedy for that wait, an override with only `--gone`. With two nodes left of five, that was enough. Given needlessly in a sound cluster, it lost no receipt.
Beside the one survivor of an override it was not enough, since the waiting node had got a vote, and to stop it stopped the ledger. `/readyz` then asked for one more flag, and `--disks-are-current` on both nodes worked. The runbook now says so.
The check also found [bug 177](177-the-second-of-two-voters.md), whose cause is in other code.
