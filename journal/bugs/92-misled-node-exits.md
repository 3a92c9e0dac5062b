# Bug 92: An honest node exits after it has heard only a revoked one

Status: mended.

## How it showed

An independent check started a node with an empty disk while only a revoked node was up. When the others came back, it exited. No answer was wrong, but a node should exit only if it cannot write its ledger,
or is revoked or incompatible.

## The cause

The mend of [bug 1](01-revoked-node-replaces-the-ledger.md). A node that has been misled must forget what it has in memory too, and it left that to its service manager.

## The fix

`sealedsumd` replaces itself by a new run of the same program, under the same process id. It exits only if it cannot note on its disk that the ledger is to be set aside.

## The tests

`TestTwoNodesThatLostARevocationDoNotPassOnTheThiefsLedger` in `lab/fault`, in which nobody starts the misled nodes again. A single node is no longer misled.

## The cost

None.

## The attack

An independent check took the new start out, and the test failed. It also ran two nodes that start again at the same moment (`TestTwoNodesThatLostARevocationDoNotPassOnTheThiefsLedger`).
By reading: the note is on the disk before the new start and is removed last, so a crash between them is harmless. If the program's file has been replaced, the new one runs.
The node does exit if it already has 16 logs set aside, and says which to move.
