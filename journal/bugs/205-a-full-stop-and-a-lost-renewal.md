# Bug 205: With read-only kits, a full stop and one lost disk stop the cluster for good

Status: mended.

## How it showed

An independent tester of the operator's tools found it. Nodes saw their kits read-only, as under our systemd unit. A renewal had been published, and the dealt certificates had expired.
All nodes were stopped, and one lost its disk. That node exited at each start, because no other gave it its renewal, and the others waited for it. It happened with three nodes and with five. Nothing was lost.

## The cause

The fix of [bug 101](101-read-only-kit-loses-its-renewal.md) read the letter and the revocations from the ledger. After a full stop the ledger waits for every voter, and so for the very node that asks.

## The fix

Each node with an embedded ledger keeps the nodes' letters, which are no secret, in the file `letters` in its data folder (`daemon/letters.go`). If it cannot read the ledger, it answers from there.

Its own orders are not enough to tell that the caller is not revoked, since its disk may be old. So for each such request it swaps revocations with all the nodes that could have carried one out, by the greeting
that nodes already use as they start. Those are the voters and, with fewer than five voters, all nodes. While one of them is silent it refuses, and names that node. After a full stop the ledger waits for the same nodes anyway.
It does not wait for nodes that are revoked, or that an override has named as gone. Nor does it wait for one that has asked for its own renewal within the last minute, or two that had lost their disks would wait for each other.

It has these limits.

- Two nodes that have both lost their renewals must ask within a minute of each other. Our systemd unit tries every few seconds. Kubernetes may pause for five minutes, so there restart both pods together.
- Some node must have saved the letters before the stop, which it does as soon as it sees them published. Otherwise `join accept` with the published file is still the way out.
- A revoked node gets its letter if none of the nodes that are asked has the revocation in its orders. That takes all their disks to be from before it, and they would then not refuse a valid certificate of that node either.
  The letter is for the same serial number, so it is refused wherever the revocation is known.

## The tests

`TestNodesThatLostTheirRenewalsComeBackAfterAFullStop` loses one disk of three, and two of five. It fails without the fix, and also if the letters are kept and not given out.
`TestARevokedNodeGetsNoRenewalFromANodeWithAnOldDiskAndNoLedger` fails if a node answers while another is silent, or ignores what that one says. The tester's case passes with three nodes and with five.

## What it cost

One more file in the data folder, with a letter for each node. It is read from the ledger and written at each start and each `publish`. A node does without it, so no format has a new version.
While the ledger is down, an expired key that has a letter can make a node greet those others up to 20 times a second.

## The attack

Not yet made.
