# An independent review of the trust design

**Since then:** `largest_share` is now `largest_portion`, and [is 33 by default](default-terms.md).

## The problem

The [trust design](trust.md) claims that no single node or operator can forge a result or expose a bank. Groups, partial sums, tickets and several
models came after it, and its tests were written by its author. So somebody who had written none of it read the code at 8d75151 and attacked it.
Key holders were outside this review, and so was the lattice argument, except for whether a key can encrypt twice.

## What got through

Each of the first four has a test in `lab/liar` against real processes. We took each mend out again, and saw its test fail.

| attack | who | mend |
| --- | --- | --- |
| Call a round abandoned. Banks send the same updates to the next round, one more bank joins, and both rounds publish on one chain. The difference is that bank's update. One forged field in the ledger's head made even honest nodes say `abandoned` | one node | `fetch` believes that refusal only with a signed order. The order goes to two nodes, and no node vouches for a round that follows an abandoned one |
| Let one group add up its receipts under the banks' own terms. Then slip in backdated orders that weaken the terms, and have the other group's nodes vouch. Three banks that had signed for a quorum of 5 were published | a node and two operators | A partial sum's name covers the key and the terms that its receipts were checked against. Before, they were only in the signature, which was made later from whatever the ledger said by then |
| Forge the head while an operator revokes a node, so that the order takes effect in round 2^40. Giving the order to two nodes does not help, since honest ones read the same head | a node and a revoked one | A bank counts a revocation from the round whose manifest brought it, at the latest |
| Make vouchers, orders and updates with the keys of a retired authority | a node and those keys | An operator revokes the authority's serial number |

The first also worked with `round_closed` and `expired`, which nobody signs, and by naming an old round as the latest so that banks train from the same base again.
We found those by reading the Python package, which now checks a refusal with `fetch` before it sends an update anywhere else. We considered having `submit` refuse the
same values for a second round, but an honest bank may well send the same values twice, as one that sends zeros does.

For the retired authority we also considered treating its certificates as expired from the day of retirement. But a node can backdate a round or an order, and cannot move
an order in the chain. Revocation needed one more field, and nothing else.

Smaller gaps, found by reading or known before:

- `audit` passed a round for which no node could show a bank's signature. It now fails, so nodes repair those signatures, and backups have them.
- Pings and unknown paths were not metered. One bank that stopped reading could hold all the memory for old rounds' downloads, and now gets an eighth.
- A node could answer a revocation in an added model with `bad_request`, which the operator's command took for success.
- Python logged the warning about its certificate with every command, which is every second or two while it waits. It now does so once a day.

## What did not get through

Run against real processes:

- **One bank's receipt filed in two groups.** Every node objects, because the manifest would list the bank twice.
- **Swapping a receipt after it was added**, to have the old sum signed under the new list's name. The test fails if the sum is named after the ledger's list.
- **An override that takes the ledger back** to before a published round. The nodes that had vouched refuse a second sum. Once the round is abandoned the federation goes
  on, but a bank that saw the lost round refuses the later ones as a fork. Only a restore lets banks forget a round.

By reading only:

- **A forged summary, or a group left out.** A result needs sums that two nodes signed for exactly the listed entries. Leaving out a group is choosing who is in the round, within the terms.
- **Changing the number of groups or shards while a result is being added up.** The fingerprints differ, or the result's basis is not the round's.
- **A partial sum, claim or ticket reused in another round or model.** Each signature covers the round, and an added model's name is in its purpose.
- **Forged parameters in a round's record.** Receipts are checked against the signed key first. A running sum could be started under them, which the fingerprint
  caught; now the record is checked before that too.
- **A weaker model added by one operator.** Its terms must honour the first model's, each bank signs its own terms, and banks check the plan for themselves.
- **An upload passed off as an aggregate at `cache_listen`.** That port, too, served only what a manifest with two vouchers named. It has [since been removed](orderly-download.md#the-cache).
- **A key that encrypts twice in `compact`.** The nonce is drawn in memory and never read from a disk to encrypt with. A spool that is unfinished or damaged is replaced under a new nonce.

## What we left, and why

- **Without `largest_share` a heavy bank can be exposed.** We considered letting banks pin the roster's caps, or making a lower cap take two operators. Neither is enough:
  revoking banks does the same and must stay quick, and a node can close a round with the lightest banks without any order. So `deal` warns instead.
- **A node can break the chain of manifests**, by forging which round comes before. Honest nodes vouch for that, and banks then refuse every later round, with proof. That only stops the service.
- **An expired key of a bank or an operator still signs** if a node backdates for it. Closing that would make a node's clock decide what is true.
- **TLS handshakes are not metered**, since their cost is paid before the caller is known.

## What we got wrong

We expected the holes in the unsigned summaries and checkpoints, and found none there. The worst one needed no forged sum at all: both rounds were honest, and it was the
banks' own retries that gave the update away.
