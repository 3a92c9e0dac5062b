# A damaged note

## The problem

A review changed one byte in a stopped node's `store/witnessed` and `store/vouched`. The node logged two warnings, overwrote both, and said that it was well ([bug 249](bugs/249-a-damaged-note-is-overwritten.md)).
The node's small files had one format, and each reader had its own answer to damage. Most took the ledger's word, which is what the notes exist to doubt.

## The choice

One type, `durable.Note`, which cannot be made without naming its answer. The bytes on the disk are as before. Either way the damage shows in the status, a metric and an alert, and the file is copied to `NAME.damaged` before it is written again.

| note | answer | how it comes back |
| --- | --- | --- |
| `witnessed`, `vouched`, `acquaintances`, `heard`, `handovers` | relearn | two other nodes hand over what they have seen, and what this one had told them |
| `orders/`, which has the revocations | relearn | as for an empty disk: two other nodes say that it lacks no order |
| the round's opening, final sums, other nodes' letters | forget | other nodes have them, and their loss costs only time |
| `restored` | forget | the voter's terms have it. With an existing etcd, the node's word counts for nothing until two others have given theirs |

A note that must be relearnt cannot be written until it has been. So the damaged file is itself the mark that outlives a restart, and there is no other to get out of step.

What the others hand over is kept as their word, in `handovers`, and not as the node's own memory. A liar's part then ends with its revocation.
The node passes those receipts on to a signer as hearsay. At first it did not, which [an attack](attack-on-the-witnesses.md) found, with two more faults.

A node in doubt still answers, and says that it is in doubt. It does not count as one of the two, unless all have answered: then nobody knows more, and nodes that are all damaged heal together.

## Options

| option | why not |
| --- | --- |
| Refuse to start | It needs an operator, and on three nodes leaves no slack meanwhile |
| Sign nothing until every round that was under way has ended | It needs no other node's word. But with one of three down, that round could never end |
| Wait for all the others | One dead node would keep it out for good |
| Copy the others' receipts into its own note | A liar could plant one that outlives its revocation, and stop the round at this node |

## What is left

- A receipt that only this node and a liar had seen is gone. The node counts as forgetful in the fault model until it has healed.
- A note that is deleted, while the rest of the store stays, looks like one that was never written.
- On three nodes, a node in doubt waits for both others. With one of those down, the rounds wait too.
- The seals are in the checked header of the ledger's database, and not in a note. Damage there already makes the voter take a new copy.
