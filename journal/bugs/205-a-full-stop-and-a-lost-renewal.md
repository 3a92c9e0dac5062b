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
That excuse ends as soon as the node greets this one.

It has these limits.

- Two nodes that have both lost their renewals must ask within a minute of each other. Since [bug 502](502-a-node-exits-for-a-passing-fault.md) they do, because neither exits any more.
- Some node must have saved the letters before the stop, which it does as soon as it sees them published. Otherwise `join accept` with the published file is still the way out.
- A revoked node gets its letter if none of the nodes that are asked has the revocation in its orders. That takes all their disks to be from before it, or the revocation to be known only to nodes that are excused.
  Those that are asked would then not refuse a valid certificate of that node either.
  The letter is for the same serial number, so it is refused wherever the revocation is known.

## The tests

`TestNodesThatLostTheirRenewalsComeBackAfterAFullStop` loses one disk of three, and two of five. It fails without the fix, and also if the letters are kept and not given out.
`TestARevokedNodeGetsNoRenewalFromANodeWithAnOldDiskAndNoLedger` fails if a node answers while another is silent, or ignores what that one says. The tester's case passes with three nodes and with five.

## What it cost

One more file in the data folder, with a letter for each node. It is read from the ledger and written at each start and each `publish`. A node does without it, so no format has a new version.
While the ledger is down, an expired key that has a letter can make a node greet those others up to 20 times a second.

## The attack

An independent check ran real nodes with read-only kits and expired certificates, and found one fault, in the minute's excuse.
A node asked, got its letter, came back and took part in a revocation. A node that was cut off still excused it, and so gave the revoked node its letter. After the minute it refused.
Once the cut had healed, the revoked node could not start. The excuse now ends with the node's next greeting. The same run then passes, and `TestANodeThatIsBackWithItsRenewalIsAskedWhoIsRevoked` failed before.
By reading, a node that comes back without ever reaching the one that excused it keeps its excuse for the minute.

A second check attacked that mend on real nodes, and found no fault. The run above passed. Two nodes of five lost their disks and asked in turn. While the first was back, the second was given its letter.
Once the first had been killed, the second was refused, and the refusal named it. The ledger came back within 6 s of their start, also when the first had lost its disk again.
So it did when one node of three lost its disk in two full stops in a row. The new test fails with the mend taken out.

The rest of the first check found no fault.

- After a full stop the ledger came back with two disks lost of five, and four of nine. So it did when one node's `letters` were rotten or gone, and while 40 connections kept asking with a node's expired key.
- With five nodes, one lost for good and another without its disk, it came back after an override. With four nodes it waited for a stopped one that had no vote, as it does when no renewal is lost.
- A node that was revoked, by name or by serial number, got nothing from a node with an old disk.
- A forged certificate, a bank's, an operator's and none at all were refused in the handshake, so a stranger cannot make a node greet the others.
