# Replacing the certificate authorities

**Since then:** Renewals now go through the ledger, as [letters](letters.md). Replacing the authorities still works as described here.

## The problem

The two authorities could not be replaced, so a leak of their keys meant a new federation. An independent check also found that key files
which anyone could write were accepted, as was a secret of all zeros, and that the admin port gave banks' names and weights to anyone.

## Options, weighed on paper

- **The old authority signs the new one.** Holders would need no new file, but they would go on trusting the old key, and to stop that is
  the whole point.
- **Send the new authority through the ledger.** That is convenient, but then whoever can give an order can replace everybody's identity.
- **Files of several certificates, which each holder installs.** We chose this. etcd reads such files as they are.

Trust is read only at start. etcd fixes its own list then, and a node whose two listeners disagreed would be hard to reason about. So a rotation
takes two rolling restarts. `cmd/sealedsum/testdata/authority.txtar` does one on a running cluster, with a round open throughout.

**Retired authorities stay in the kit**, in files of their own, because the chain of orders, old manifests and backups must still verify. They
open no connection. The price is that a rotation voids no signature: someone with an old authority's key *and* a current kit to deliver with
could still forge one. A [later review](security-review.md) closed that: an operator now revokes the old authority.

## Smaller decisions

- **The status page is served only over loopback**, wherever the port listens. A password would be one more secret to deal and rotate, and
  an operator's kit already gets the same facts with `sealedsum status --watch`.
- **A secret is refused if it has at most 13 different bytes** among its 32. That catches zeros and short patterns. It cannot catch a secret that
  merely looks random.
- **Nodes learn of a bank's expiry when it calls.** The ledger has no list of certificates, and a renewal does not go through it.
