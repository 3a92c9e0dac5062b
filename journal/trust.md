# Trusting no single node or operator

## The problem

An independent check of commit 6ec6afc ran these attacks, and the official client accepted the result of each:

- With one node's kit it wrote to the ledger. It filed an upload under an absent bank's name, set the quorum to 1, and rewrote the operators' log.
- With one operator's kit and documented commands it published a round that was almost one bank's update.
- With one node's signature it showed two banks different models. By watching when a client hung up, it measured another bank's parameter.

The cause was the same each time. The ledger was the authority, and any node can write to it.

## What we chose

The ledger orders things, and signatures say whether they were allowed. We did not try Byzantine consensus: it would replace etcd, and would buy only
availability, which nobody asked of us against a liar.

**Orders.** We considered keeping the roster and settings as records, each with its own signature. A node could then put back an old signed
record. So there are no such records: each node replays a chain of signed orders from a genesis in its kit. That also removed the lists that made
the ledger's head grow. Before, the same four changes wrote 3,473 bytes at first and 79,105 after 200 repeats.

An order must say which rounds it applies to, or a node could move it. The round could have named its place in the chain, but then nodes would
need the whole roster as of any place. Instead the operator signs how far the rounds have come, and signs again if they move meanwhile. That
rules out collecting two signatures on one order, so new terms are two orders that say the same.

**Consent.** A bank checks a round's terms before it uploads, but the node that tells it may lie. So the bank signs its own terms with its update,
and honest nodes refuse to add it to a weaker round. This holds even against two operators and a node.

**The largest share** cannot be checked by the close alone, since a heavy receipt can commit just before it unseen. Guarding the close by every receipt would
make it starve in a rush. Instead a receipt that could be too heavy, and is the heaviest so far, also changes the ledger's head.

**Revocations at a bank.** A bank that read the whole chain would read every enrolment. We considered a second chain through the orders that matter to banks.
A running hash of those orders in each manifest does the same with no field in the order, and two nodes vouch for it. A bank keeps the union of all that
it has seen, so a restore cannot make it forget.

**Vouchers.** A replica's report is signed over everything in the manifest but the other shards' results, so it costs no extra round trip. The price
is that vouchers exist before the publication, and a lying node can show a round that is then abandoned. The next fetch finds that fork.

**Restores** look exactly like a fork to a bank that saw a lost round. They used to need no operator's kit. Now no round opens until an operator has signed for the loss.

## What it costs

From the benchmarks in `internal/node/rules/scale_test.go`, one run on a very busy machine:

| | |
| --- | --- |
| a manifest of 30,000 banks with numbered names: full, short, bare | 1,985,585, 545,581 and 2,747 bytes |
| a bank parses and verifies the short one | 3.9 ms |
| a node checks a receipt and its certificate for the first time | 152 µs |
| each further shard checks it again | 2.8 µs |
| a node starts with 30,000 banks and 1,000 orders that change a cap | 1.4 s |

In the first round of `one-machine-steady.toml` at e950570, when no certificate is remembered yet, verifying signatures of every kind took 0.77 s of the
six nodes' 59.3 s of processor time, or 1.3%. That is one run, profiled for 58 s of the open round. It leaves out the close, and the ledger's larger receipts.

Names that share less with their neighbours take more than these 18 bytes a bank. Each order that changes a cap costs one pass over the roster.

## What we got wrong

- We first thought that a fork would always bear the liar's signature twice. It may, but need not: a liar that forges the placement can have other honest nodes vouch. The
  proof shows the fork, and SECURITY.md says that it does not name the culprit.
- A node first remembered what it had vouched for only in memory. A liar would just have waited for a restart.
- A node signed any result that it held of a closed round. But it also copies the results of a published round from others, so a liar could have marked a round published with
  its own result, let the others copy that, and marked it closed again. A node now signs only what it has added up itself, from the very list in the statement.
- A running sum was named after the ledger's list at the time of storing it, which a liar could have changed since the adding. It is now named after what was added.
- An operator gave a revocation to one node, which could be the one being revoked. It now goes to two.
- Real signatures made the simulation's seeds stop replaying, until the keys were drawn from the seed too.
- Two planted bugs that published too early were no longer caught, because the vouchers stopped them first. Those tests now switch the vouchers off as well.
