# Bug 453: `recover` and `restore` cannot see new nodes

Status: open.

## How it showed

An independent tester of the operator's tools found it. With one node of three left, new nodes waited for the gone ones, and a repeated `recover` did not reach them. `restore` overlooked a spare in the same way.

## The cause

The command asks only the nodes in the kit and in the ledger. A node that has not joined is in neither.

## The fix

None yet: there was no time. Nodes could name those that have greeted them. The runbook now has a way that works: `deal --add`, and then `node refresh --from`.

## The tests

`TestAnOperatorSeesANewNodeThatWaitsForNodesThatAreGone` is expected to fail.
