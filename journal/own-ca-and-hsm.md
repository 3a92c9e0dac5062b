# Keys in an HSM, a consortium's CA, and new authorities by letter

## The problem

In a trial of c092c165 as a bank's security reviewer would see it, no private key could be in an HSM. An existing CA
worked only by pasting files into the authority's folder, and only with a chain of two. Replacing the authorities took
614 commands for 300 banks.

## How a program reaches the device

| option | why, or why not |
| --- | --- |
| `ThalesGroup/crypto11` in every program | Needs cgo, so the programs and the Python wheel would no longer be static. |
| that library in a second program, kept running | One login, and quicker. But it is one more program to build for each system, and reaches only PKCS #11. Not built. |
| **a shell command for each signature, behind `crypto.Signer`** | No dependency, and it reaches a cloud's key service too. With `pkcs11-tool` and SoftHSM, one signature took 16 ms. |

What that choice brought with it:

- **One at a time.** Twelve processes that each signed ten times with one SoftHSM token failed 35 times of 120, with
  "No slot with token named". A process now runs one command at a time, and the manual names `flock` for several.
- **A wrong PIN.** A client retries a failed handshake at every node, which would lock a token in seconds. So a process
  signs once when it opens the kit, and stops there if that fails.
- **Two things were derived from the private key.** One encrypted the TLS sessions on the disk. Those stand in for the
  key, so with a device they are not stored at all. The other encrypts a bank's last update, and now comes from 32
  random bytes in the key's file.
- **Nodes are left out**, since etcd reads its key from a file. A second key for the ledger would leave the key that
  matters most on the disk all the same.

## What kits trust

| option | why, or why not |
| --- | --- |
| the consortium's root, with the chain in every handshake and signature | Any CA under that root could then issue a bank's name, or open the ledger. Every receipt and handshake would grow by the chain. |
| **the two subordinate authorities only** | No change on the wire. The chain is verified when the authorities are imported, and for each certificate that they issue, both now and on its last day. |

The price is that a CRL of the consortium's has no effect, and that a bank cannot bring a certificate of its own.

Two traps showed while writing the import. Authorities are revoked by serial number alone, and many CAs count from 1,
so the numbers must differ. And etcd follows chains, so a members' authority under the nodes' would have let banks into
the ledger.

## New authorities by letter

The letter that brings them is signed by the old key, and also has a certificate that ends one second later. So
`bank list` shows who has taken it with no new record, and a running program notices it with no further `stat`.
The authorities travel once in a bundle, by their hash, as a key's plan does. Every later letter names them too, so a
member that misses the retirement catches up with the next renewal.

Go's TLS settings fix their roots when they are made, so banks and holders now verify a node's certificate themselves,
as they did already behind a host name. That costs a bank one more verification in a resumed handshake. Nodes still
restart, because etcd reads its roots once.

**What became weaker.** A thief of the old key could always speak as anybody. With an operator's certificate, which he
can issue, he can now also plant an authority of his own in the kits, and that outlasts the old key. Only a check
outside the cluster can find that, so the manual has members compare fingerprints after a leak. Likewise, a read-only
kit's state folder can now add authorities. [Both were mended later](planted-authorities.md).

## What was run

`TestOwnCAAndHSM` runs the manual's blocks as they are written. It founds three nodes under an RSA root and an issuing CA,
with six keys in SoftHSM, and then runs rounds, a renewal, a backup and a restore. The audit logs had all 31 events that
it noted from outside. Once, by script, five nodes and six banks with keys in files moved to the same root and to
SoftHSM by letters alone, with a checked round after each step. No real HSM was tried.

That run showed an older fault: after a bank has new private keys, `sealedsum check` warns of the cluster's letter for
its old ones. Rounds are not affected, and it has since been fixed.
