# Bug 159: After new private keys and `revoke --serial`, a running member keeps calling with its old certificate

Status: mended.

## How it showed

An independent tester of the operator's tools found it, by following "New private keys" on running members under load. Key holders stayed shut out, and with two of four no round took an upload. Calls between nodes were refused for 30 s to over 90 s.

## The cause

A connection shows the certificate with which it was made. A busy one never closes, and neither side closed it for a refusal.

## The fix

When a call is refused as `forbidden`, the caller looks whether its certificate has changed since it made its pool of connections to that node. If so, it drops the pool and makes the call once more (`transport/pools.go`). Banks, holders, operators and nodes all call through that code.

It would have been less code for the node to close the connection. But each connection would then have passed one refusal on, and a bank takes that as final.

## The tests

`TestACallerWithNewKeysIsNotRefusedForItsOldCertificate` in `internal/shared/transport` fails without the fix. The tester's cases pass, with two holders and with three nodes.

## What it cost

A forbidden call is sent twice if it is the first since a new certificate. From then until it restarts, that program resumes no TLS session with that node, since a session keeps its certificate too.

## The attack

An independent check found no fault. The tester's cases pass under load, with three nodes and with two holders, and the test fails without the fix.
A bank's waiting `fetch` outlived two replacements of its keys, each with `revoke --serial`. A copy of the old kit stayed `forbidden`, and so did a bank that was expelled just after it had new keys.

By reading only: if a handshake spans the change of certificate, its session can enter the new certificate's cache. A pool made after that could resume it, and would not be replaced. That was not reproduced.
