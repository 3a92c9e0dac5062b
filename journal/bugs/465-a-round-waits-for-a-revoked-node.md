# Bug 465: After a second revocation by serial number, the round waits for the first revoked node

Status: fixed.

## How it showed

An independent tester of the fixes found it on five nodes, at 5a25a4ca too. Banks got receipts, and the round did not publish.

## The cause

When a node leaves in mid-round, a signer [waits to hear each of the others](../departures.md). Those included a node whose certificate had been revoked in an earlier round, and which could never answer.

## The fix

No signer waits for a node whose last certificate is revoked. Until it speaks under a new one, it is like a node that has never run.

## The tests

`TestNoRoundWaitsForANodeThatWasRevokedBySerialNumber`.

## What it cost

A node with a new certificate, which the signer has not yet heard, shares the [limit of a new node](../three-witnesses.md#what-it-does-not-cover).

## The attack

An independent tester of the fixes found that the wait returns once two nodes have had new disks. They never heard the revoked node, and the one node that did may be lying.
That is the wait after a revocation which the fault model states, and the status names its remedy. With one new disk, or with added nodes, the round published.
