# Bug 07: Evidence of a loss on other disks, or in a node's own store, was ignored

Status: partly mended. What is left is [a limit](../limits.md#b-most-voters-forget-together).

## How it showed

All voters got old disks, and a node without a vote that had seen later writes said nothing after its own restart. With only the ledger folders old, nodes whose stores had a published round told banks that it had not published.

## The cause

A node saved its place in the log only when the voters changed, and counted only if it answered before they went on. Nothing compared the store with the ledger. A log that lost a comparison was deleted.

## The fix

- A node saves its place once a second. With fewer than five voters, they wait for it however late it is.
- A node that starts holds the ledger against the last round that it saw closed (`control/behind.go`). While the ledger is behind, it refuses banks, and its status says why.
- If that round could close anew, or a receipt that the node has seen is gone from an open round, the node puts a signed *stop* in the ledger's head (`rules/stop.go`). No node then closes or publishes a round,
  or serves a bank, until an operator has given up the lost round or revoked the signer.
- A bank shows two nodes its newest manifest and its receipt when the cluster denies a round that it has fetched, offers it one again, or says that its round is not open.
  So does one that only waits in `fetch`, when it gets through again after its wait was cut off twice in a row.
  A node that finds them sound and missing from the ledger signs a stop too. A manifest takes two nodes' vouchers. A receipt takes one node's signature, so it counts only for the open round or the next.
- A log that the others contradict is set aside for good, up to 16 of them. A ledger that went back and has since grown longer cannot be recognized, so the last log that was replaced for any reason is kept too.

**What stays open.** Two of three whole disks go back, and the third node had missed the writes. Every server is then in a state that it also has in a run where those writes
never happened and the same nodes restarted. In that run it must go on, so it goes on in both. The same holds for one old and one empty disk, and for three of five.

Only banks have evidence, in their receipts and signed manifests. They now show it, which helps whenever one of them calls in time. It cannot keep the promise in every case:

- A bank that holds a lost receipt need not call before the others have made a quorum and the round has published.
- So the cluster would have to hear every bank on the roster after every restart of a majority. One absent bank would then stop all rounds, and banks may be absent by design.
- Hearing only a quorum protects a published round if any two quorums share a bank, and never a single receipt. Banks already give that much, since a bank refuses to send to a round that the cluster has forgotten.

Until the first such call, the cluster also names an older round as the latest. A bank shows nothing if it starts its `fetch` in a new process after the outage, or if one node held its wait throughout.

## The tests

`TestANodeWithoutAVoteObjectsToAnOldLedgerAfterItsRestart`, `TestOldLedgerFoldersBesideNewStoresStopTheRounds`, `TestANodeWhoseStoreIsAheadOfTheLedgerServesNoBank`, `TestLogsAreSetAsideWithinABound` and `TestOverride`.
For the stop: `TestABankThatShowsALostRoundStopsTheCluster`, `TestOneStoreOfFiveThatIsAheadStopsEveryNode`, `TestABankThatOnlyWaitsShowsItsReceiptAfterAnOutage`, `TestAnOperatorCanEndAStopForARoundThatHasNotOpened`, `TestNoBankStopsAClusterThatHasLostNothing` and `TestAStopEndsWhenItsNodeIsRevoked` in memory,
and `TestABankShowsWhatTwoSilentlyOldDisksHaveLost` on real processes, up to the override.
`TestTwoSilentlyOldDisksOfThreeAndAThirdThatIsBehind` shows what is open, and is expected to fail.

## What it cost

One small write a second on a busy node, and room for one more copy of the ledger, besides those that were contradicted.
A bank that submits too early makes two more calls each time, with a bare manifest, and so does each waiting bank after an outage. The head and a complaint each have one more optional field.
A lying node can sign a stop, which ends when it is revoked. It can also delete an honest one, which comes back only at that node's next start or a bank's next call.
With a bank's signature for a round far ahead, it can forge a close that honest nodes remember and, after a restart, sign a stop for. That takes an override, or a restore.

## The attack

An independent check read the argument, and found that it holds only for banks that do not call in time. It did not excuse a cluster that went on after a bank had seen the loss.
It then ran these cases in memory, and in each the round published with other banks:

- a bank that had the lost round submitted or fetched, got its error, and told nobody;
- one node of five had the close in its store, and the other four went on without it;
- that node had only a receipt, and did not even say that the ledger was behind.

The stop mends all three.

A second check attacked the stop. By reading, a bank alone cannot bring one about: a receipt's signature covers its model and every field of its entry. Nor can a plain restart, since the node reads the ledger afresh first.
It ran the tests of `lab/liar` that forge the ledger and restart nodes, those of old ledgers in `lab/fault`, and 40 seeds of the liars' simulation, and they held.
It found that a lying node and one bank can show a receipt that was never filed. An honest node then signs the stop, the status names only that one, and revoking the liar does not end it: the round must be abandoned.
Nobody can tell such a receipt from a lost one, so the node now logs who signed it (`TestANodeNamesTheSignerOfAReceiptThatItStopsFor`). That log line has not been attacked.

By reading, it found two more things. The status and the runbook advised bringing back a newer disk, but once the old ledger runs, that disk is only set aside; the advice is gone.
And two old disks of five can be enough: if they date from a time of three nodes, and the third has been down since, those three are a sound cluster of that time, and know of no other node.
The argument above covers that, and the README now says it.

A third reading looked for an honest cluster that stays stopped for good, and found none. A stop names a round that really opened. Rounds still open while it holds, and operators are still served, so it can always be
ended by an override, or by abandoning each round up to that one. The second way now has a test.

A fourth check read how a waiting bank shows its receipt, and ran nothing new. It found no wait that ends early, and no stop of a sound cluster. The bank shows it once for each outage, so a call that is lost is not repeated.
And if one process waits for two rounds at once, it shows only the receipt of the round that is answered first. Both are within what stays open.

## Disks from before the cluster grew

Three founders with such disks did not know of the two new voters, and started their old ledger though those were running and calling them.
Each call on a peer port now gives the caller's address (`voter/callers.go`). Fewer than five voters that start the ledger again first leave 2.5 s from their own start for such calls, and compare the callers' logs too.
They then take the true log, and lose nothing. `TestFoundersWithDisksFromBeforeTheClusterGrewHearTheNewVoters` lost a published round without that.

It makes a full restart of three or four nodes up to 2.5 s longer. It does nothing if the new nodes are silent too. [What else was tried](../old-disks-at-most-voters.md) has that case.

## The signer of an invented receipt

A stop for a receipt that a bank had shown named only the honest node that wrote it. It now has a signed cause, and the status names the bank and the receipt's signer, and says that either the ledger has lost writes or a node lies.
`TestANodeNamesTheSignerOfAReceiptThatItStopsFor` checks the status too. A forger can take the cause out, and only the log has it then.
