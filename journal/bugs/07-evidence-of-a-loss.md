# Bug 07: Evidence of a loss on other disks, or in a node's own store, was ignored

Status: partly mended.

## How it showed

All voters got old disks, and a node without a vote that had seen later writes said nothing after its own restart. With only the ledger folders old, nodes whose stores had a published round told banks that it had not published.

## The cause

A node saved its place in the log only when the voters changed, and counted only if it answered before they went on. Nothing compared the store with the ledger. A log that lost a comparison was deleted.

## The fix

- A node saves its place once a second. With fewer than five voters, they wait for it however late it is.
- A node that starts holds the ledger against the last round that it saw closed (`control/behind.go`). While the ledger is behind, it refuses banks, and its status says why.
- A log that the others contradict is set aside for good, up to 16 of them. A ledger that went back and has since grown longer cannot be recognized, so the last log that was replaced for any reason is kept too.

**What stays open.** Two of three whole disks go back, and the third node had missed the writes. Every server is then in a state that it also has in a run where those writes
never happened and the same nodes restarted. In that run it must go on, so it goes on in both. The same holds for one old and one empty disk, and for three of five.

Only banks have evidence, in their receipts and signed manifests. We worked through letting them show it, and did not build it, because it cannot keep the promise:

- A bank that holds a lost receipt need not call before the others have made a quorum and the round has published.
- So the cluster would have to hear every bank on the roster after every restart of a majority. One absent bank would then stop all rounds, and banks may be absent by design.
- Hearing only a quorum protects a published round if any two quorums share a bank, and never a single receipt. Banks already give that much, since a bank refuses to send to a round that the cluster has forgotten.

With five voters, a node whose store is ahead stops only itself. It takes three silently old disks for that to matter.

## The tests

`TestANodeWithoutAVoteObjectsToAnOldLedgerAfterItsRestart`, `TestOldLedgerFoldersBesideNewStoresStopTheRounds`, `TestANodeWhoseStoreIsAheadOfTheLedgerServesNoBank`, `TestLogsAreSetAsideWithinABound` and `TestOverride`.
`TestTwoSilentlyOldDisksOfThreeAndAThirdThatIsBehind` shows what is open, and is expected to fail.

## What it cost

One small write a second on a busy node, and room for one more copy of the ledger, besides those that were contradicted.

## The attack

Not attacked yet.
