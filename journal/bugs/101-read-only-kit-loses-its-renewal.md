# Bug 101: A node with a read-only kit loses its renewal with its disk

Status: partly fixed. The node catches up, but so could whoever finds its key.

## How it showed

An independent check found it in the guide to credentials, as a warning. The shipped units make a node's kit read-only, so the node keeps a renewed certificate in its data folder.
If that disk was lost after the dealt certificate had expired, the node did not start. Promise 10 says that a node with an empty disk catches up.

## The cause

The ledger has the node's letter, but no node took a connection from an expired certificate. The units give a node no other folder that it can write.

## The fix

A node that starts with an expired certificate first asks the nodes in its kit for its published renewal (`daemon/lapsed.go`). It checks the authority's signature, and that the letter is for its own key.
If none gives it one within 15 s, it exits as before, and the shipped unit starts it again.

It asks on a connection of a special kind, which it names in the handshake. Only a certificate from the node authority opens one, and the caller must have its key. Such a connection has no verified chain,
so every route of the API would refuse it, and it is never handed to them. It does not count against the connections of the node that it names. The ledger's ports are as they were.

The one answer is the authority's letter for that very key, after a fresh look at the revocations. So a revoked key gets nothing, and nor does one that the authority has not renewed.
Whoever has stolen a key that the authority did renew gets its new certificate. That was never secret: the node shows it to anybody who connects. A stolen key must be revoked, as before.

Banks, operators and key holders do not do this, and still need `join accept` after such a loss. Nor did it help while the ledger waited for a node whose certificate had expired, which is [bug 205](205-a-full-stop-and-a-lost-renewal.md).

## The tests

`TestANodeWithAReadOnlyKitCatchesUpFromAnEmptyDisk` failed before. It now also publishes the renewal, which it had only put into the data folder. Run as root, its kit is not really read-only,
so `TestANodeWithAKitThatIsMountedReadOnlyCatchesUpFromAnEmptyDisk` does the same on a read-only mount.
`TestAnExpiredCertificateGetsNothingButItsOwnRenewal` tries other routes, another key, a bank, another federation and a revoked key.

## The cost

One more call in the protocol, which is the first that a node takes without a valid certificate. An expired node key that nobody has revoked can make each node read the ledger up to 20 times a second,
and can hold up another node's request for its renewal.

## The attack

An independent check found no way to get anything but the one letter, and changed none of the program.

- **By running.** The handshake fails for no certificate, a node's certificate without its key, a foreign certificate in front of a real one, and a bank or an operator in good standing.
  No TLS session passes between the two kinds of connection, and even a valid certificate counts as nobody on the special one. `TestALapsedConnectionNeedsANodesKeyAndNeverBecomesAnOrdinaryOne`
- **By running.** A node whose name is revoked gets nothing. A drain ends in that revocation, so the key on a drained machine stays useless.
- **By running.** As root, the test had never stored a renewal in the data folder. On a read-only mount that works too. [The changed test](../checked-tests/disks-again.md) fails without the fix.
- **By reading.** A retired authority's certificate is refused. A node that lies can send only the authority's letters for that key. An old one that has expired costs one more start, and is not taken twice.

Expiry does not end a key that the authority goes on renewing. If a node's machine is lost or thrown away, and nobody drains or revokes that node, whoever finds its key can now fetch its renewal,
though no running node shows it. Before, that took the authority's file or a node's help. So revoke such a node, as SECURITY.md says.

To give the renewal only on an operator's word would end that. It was not tried, since a node with an empty disk would then no longer catch up by itself, which is the fault that this fix ended. `TestTheKeyOfALostMachineFetchesNoRenewal` is expected to fail.
