# Bug 496: `recover` returns while the ledger has only two voters

Status: fixed.

## How it showed

An independent tester of the operator's tools found it on five nodes. The leader lost its disk a second after `recover` had said that every receipt was kept. Only `--first-round` was then offered.

## The cause

An override founds a ledger of one voter, which then grows. The command waited only until each node reached that ledger.

## The fix

`recover` and `restore` also wait until each node has the vote that it is due. A disk that is lost sooner is [bug 177](177-the-second-of-two-voters.md).

## The test

`one-of-three-is-gone.txtar` reads the voters as soon as the command has returned.

## What it cost

The command takes about a second longer for each voter.

## The attack

An independent tester of the fixes ran `recover` on three to seven nodes, also with one that drained or was revoked. It returned in 8 to 15 s, with all votes given.
