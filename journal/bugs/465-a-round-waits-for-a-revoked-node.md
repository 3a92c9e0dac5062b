# Bug 465: After a second revocation by serial number, the round waits for the first revoked node

Status: open.

## How it showed

An independent tester of the fixes found it on five nodes, at 5a25a4ca too. Banks got receipts, and the round did not publish.

## The cause

By reading: the list of witnesses drops only nodes that are revoked by name.

## The fix

None yet: there was no time.

## The tests

`TestNoRoundWaitsForANodeThatWasRevokedBySerialNumber` is expected to fail.
