# Bug 148: A node that stops for its ledger says that it is ready, and advises giving up rounds

Status: mended.

## How it showed

An independent tester found it by filling two disks of five, one after the other. The second node stayed for 30 s to hand over. Meanwhile its `/readyz` said 200, and each status that it answered said
that the rounds had stopped, and advised an override (§V3). The round published by itself. An operator who followed the advice would have voided its receipts for nothing.

## The cause

A node that hands over shuts banks out by the same means as one whose ledger has gone back, and the status took the one for the other. Its refusal to vouch counted as an objection to the round, too. Its health did not look at the handover at all.

## The fix

Handing over is now a problem in the node's health, so `/readyz` fails and says why. The node answers a request for the status with `unavailable`, so the client asks another. Its own page says that it is stopping, and it raises no objection.

A node whose ledger really has gone back is still ready, since an operator must be able to reach it.

## The tests

`TestANodeThatHandsOverSaysSoAndAccusesNobody` and `TestANodeThatIsStoppingDoesNotSpeakForTheCluster` failed without the fix. Both run in memory.

## What it cost

If all nodes stop at once, `sealedsum status` gives only that reason. No format changed.

## The attack

An independent check found no fault. The tester's script and its control pass on five real nodes: the second node's `/readyz` failed in all 77 tries, no status gave advice, and the round published whole.
`TestANodeThatHandsOverSaysSoAndAccusesNobody` fails with the fix taken out.

By reading: neighbours may now mark such a node as down before it exits, as they would afterwards. A cluster with added models was not tried.
