# Bug 53: A caller with no kit shuts banks out

Status: mended.

## How it showed

8,192 silent connections took every place on the banks' port. The other three ports had no limit, so connections used up the node's files.

## The cause

A connection had its place before its handshake.

## The fix

All four ports have a limit. When one is full, it closes the oldest connection without a certificate, from the address that has most. On the
ledger's ports a caller counts only once it has proved that it has the certificate's key, since anybody can show a node's certificate.

## The tests

`TestSilentConnectionsWithNoKitKeepNoBankOut`, `TestConnectionsWithNoKitCannotUseUpANodesFiles` and
`TestAStrangerWhoShowsANodesCertificateKeepsNoPlace`.

## What it cost

When a port is full, an honest handshake may be cut and made again. That was not measured under a rush. A flood that fills the link itself
is beyond a node.

## The attack

No test showed that the banks' port has the limit. `TestTheBanksPortMakesRoomWhenItIsFull` now does, on a real node with 8,392 connections, and fails if the limit is taken off that port.
`TestSilentConnectionsWithNoKitKeepNoBankOut` fails if a full port closes nobody, and `TestAStrangerWhoShowsANodesCertificateKeepsNoPlace` fails if a certificate counts before its proof.

By reading: a stranger with thousands of addresses, and one connection from each, makes a bank with several handshakes under way the first to lose one. That bank's last handshake is no likelier to be cut than any other, and a finished one keeps its place. This was not run.
