# Letters: joining, renewal and new keys

## The problem

A trial as a new operator found the cluster easy and the credentials hard. Each kit held the banks' secret in the clear, and had to travel
"by a channel fit for the secret key", which we did not provide. All 304 certificates expired within two seconds of each other, and renewing
them took about 900 commands and 600 transfers. A new key took a command at every bank, at the right round.

## One mechanism

The authority writes each member a signed *letter* with all that it has for it: the newest certificate and, sealed to a bank, the banks'
keys. The answer to a request is a letter that also has the kit's other files. A renewal and a rotation are letters to everybody. A letter replaces the
one before, so a bank that was away needs only the newest, and the cluster stores one for each member.

| commands that people type, at 300 banks | before | now |
| --- | --- | --- |
| a renewal | about 900 | 2 |
| a new key | 303 | 2 |

At 300 banks a request has 2.1 kB, an answer 6.1 kB, and a renewal or a rotation 0.8 to 0.9 MB. `TestTwoYearsOfAFederation` plays 21 banks, three nodes and an
operator from nothing, with a year of one minute. In one run it had 65 rounds, which no bank missed, and people typed 66 commands: two at each bank, four
at each node, five at the authority and seven as the operator.

## Choices

Only the chosen designs were built, except where this says otherwise.

**Renewal keeps the private key.** New keys would need a request from everybody, which is the cost that we set out to remove. That broke
`revoke --serial`: a thief with the key could use its next certificate. So the serial number is now a hash of the public key. RFC 5280 wants serial numbers
to be unique, but nothing that we run depends on that, and revoking keys would have changed the orders, the notices and the second client.

**The authority keeps the banks' secret.** A late joiner must get it from somebody, and before, that meant taking it out of another bank's kit. An authority
that can send a new secret can learn later rounds anyway. It can be encrypted like a kit. What it must not do alone is change a bank's bound or its key holders, so
those need `key accept`.

**Letters are in the ledger, but in no node's view.** In the chain of orders they would be kept for ever, in every node's memory and every backup. As files
they would need the repair loop. An order only announces the edition, so a bank that is up to date costs a node no read of a letter. The part of a key that is not
secret is stored once, since with holders it has all their cards.

**The round of the change.** The authority is offline, so it cannot know that round. The operator's order has it, but one node can show an order that was never carried out,
or keep the true one back. So a bank takes the word of two nodes. The first version that we built insisted on two only once the bank held a new key. Otherwise
it looked for five seconds and went on, so that nothing would change for an upload in an outage. But a node's list of the other nodes is not signed, so one liar
could use up those seconds with false addresses, and the bank would encrypt under the key of an expelled bank. Now every upload waits for two nodes. That costs two small
requests before each, and a bank that can reach only one node can no longer upload.

**A rotation that a revoked bank can read is refused, not trimmed.** The file is no secret, so dropping that bank's letter would protect nothing. The signed cover lists
the addressees, or the bank could take its own letter out on the way. A renewal never moves the rounds to a key, although it repeats the keys: one of them may be
from a rotation that was refused.

**Read-only kits.** Our own systemd units and Kubernetes manifests mount the kit read-only, so writing only to the kit would have failed just where it is meant to run.
What arrives goes to the state or data folder then. A node that loses that disk after its dealt certificate has expired needs the file by hand, which is a weakness.

**Encryption at rest** is age, with one key for the kit that is wrapped under the passphrase. With each file under the passphrase itself, every file would cost a slow hash, and
a key that arrives later could not be written without it. The Python package starts a process for each call, and so unlocks once and passes the kit's key on.

## What is not covered

- A node's kit and a holder's data folder cannot be encrypted. etcd reads the node's key file itself.
- Replacing the certificate authorities still takes `cert trust` and a restart everywhere.
- Letters have no forward secrecy, and a backup does not have them.
