# Bug 453: `recover` and `restore` cannot see new nodes

Status: fixed.

## How it showed

An independent tester of the operator's tools found it. With one node of three left, new nodes waited for the gone ones, and a repeated `recover` did not reach them. `restore` overlooked a spare in the same way.

## The cause

The command asked only the nodes in the kit and in the ledger. A node that has not joined is in neither.

## The fix

Until it has joined, a node gives its address to the nodes in its kit, and they name it to the operator. It counts only if it answers there with its own certificate.
The voter's greeting was no use for this, since it has only the ledger's addresses.

## The tests

The tester's two scripts, and `TestAnOperatorSeesANewNodeThatWaitsForNodesThatAreGone`.

## What it cost

One endpoint, and one call a second to each node from a node that has never had a ledger.

## The attack

An independent tester of the fixes restored onto one founder and two spares. Just after that founder's restart the command saw too few nodes, and 5 s later it worked. `recover` was not attacked.
