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

Not yet attacked.
