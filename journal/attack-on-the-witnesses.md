# An attack on three witnesses, damaged notes and the deadline

A model that wrote none of [three witnesses](three-witnesses.md), [the damaged notes](damaged-notes.md) or [the outages](outages.md) held their arguments against the code.
Each suspicion became a test, which was seen to fail before its fix. [The changed tests](checked-tests/witnesses-door-and-budget.md) were checked too.

## What broke

| bug | what | the step of the argument that failed |
| --- | --- | --- |
| [263](bugs/263-a-healed-witness-says-nothing.md) | A healed witness told a signer that it had seen nothing | Healing protected only the node's own signature |
| [264](bugs/264-a-healed-node-forgets-its-voucher.md) | It forgot its own voucher at the next handover | What it had relearnt shared a place with what gets replaced |
| [265](bugs/265-healed-by-nobody.md) | It healed with no answer, if the cluster was ever restored | Who must answer was read from a note that was itself damaged |
| [266](bugs/266-an-added-model-counts-too-few-nodes.md) | An added model signed on the liar's word | "A node counts all that have ever spoken to it" held only for each model |
| [135](bugs/135-deleted-order-goes-unnoticed.md#the-place-of-the-order-to-resume) | A liar could have an order from before an override given up | `round resume` signed at a place that one node named |

Options for 263:

| option | why not |
| --- | --- |
| Copy the receipts into the node's own memory | A liar's would outlive its revocation |
| Stay in doubt until the round has published | With a site lost, that round could never publish |
| Pass on every handover, and not only those that were relearnt | What a node once handed over would hold a round up even after an operator had emptied that node |

## What is still open

Each has a test in `internal/node/witness/limits_test.go` that is expected to fail.

- **A witness with an empty disk, a liar, and a third node down in the same round** lose a receipt. The new disk learns the orders from the others, and not the receipts.
  It could relearn them as after damage, so this one is not beyond code. That was not built: an old disk looks sound and leaves the same hole, and every node of a new cluster would begin with the others' handovers, which needs the long suites.
  So a forgetful node counts as the one that is out of reach, until the round has published.
- **A node that has been cut off with the liar since before the cluster grew to five** still counts three nodes, and signs. It sees just what it would in a cluster of three with one node dead.
  A cluster has the protection of five once all its nodes have met.

## What held

By reading, unless a run is named.

- **The number of witnesses.** The liar cannot lower it, since two must both say two. The number is not signed, so it would be a hole if a liar could show an honest node's signature as its own answer. It cannot get one: only the bank is given it, and shows it only once confirmed.
- **`duplicate`** goes through the same confirmation, unless the bank has kept a receipt already. Those of 51b61273 have two signatures, which is what a node asks of a kept one.
- **A drain** ends in a removal, which revokes the node, so the kit's list does not keep it on the roll. A revocation in mid-round lowers the number only on an operator's signature.
- **Groups.** A voucher asks about all groups, after its commitment is visible to `Testify`.
- **`round resume` takes two nodes, and not three.** To hide it only stops the rounds, and the next order takes three with it in their chain.
- **Damage, on five real nodes.** Seven notes of one node were damaged in turn (`ledger/peers`, `ledger/relied`, the orders, `acquaintances`, `opening`, `vouched`, `witnessed`), with half of a round's receipts in.
  After a full stop, all the notes of two nodes were (14 files), and then of all five (35). Each time the status named them, and the round published with no operator.
  The orders' file is rewritten and copied up to a second after the status says that it has recovered. A restart before that finds it damaged again. `lab/liar/damaged_notes_test.go` keeps the two full stops.
- **A trial's disk.** A node now writes down another's word of a later round, so we expected a disk from a longer trial to stop the receipts for good. On real nodes, with a trial of six rounds beside a cluster at its third, rounds went on in all three cases of bug 198's test.
- **The deadline.** We found no way for one clock, restart or false age to move it, and a failover of under 15 s counts in full. No call reads the age before the node has recalled it.
  That is about timing. A compromised node can still write a close into the ledger once a round has its quorum, or stall the ledger that it leads, which is an outage.
