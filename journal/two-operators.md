# Two operators for an order that cannot be undone

## The problem

In a trial by a model that played a new user, one operator deleted old rounds, and revoked the other operator, three banks, and nodes until the ledger stopped. Only new terms took two.

## The options

| option | verdict |
| --- | --- |
| As for terms: both give the same order, and the second takes effect | About 40 places read single orders, in notices, in what nodes pass to each other, and in a restore. Each would take the first for the real thing |
| The first operator signs a file, and sends it to the second | It needs no ledger, but no other operator would see it, and it could not be withdrawn |
| **The first files a proposal, and the second's order carries it** | Chosen. A proposal is an instruction that no old reader acts on. The order proves both signatures by itself |

A proposal has only a line of text, the *subject*, which every reader works out from the order. So it is small even for a large shape, and the log shows what was agreed.

**The rule is a revocation,** of the right to act alone. Every reader of an order already passes the revocations to the one function that opens it, so the check is made there, once. A revocation also reaches
added models, notices, nodes with empty disks and restored clusters by the paths that exist. A setting would have needed each of those again. It cannot be turned off.

**The command tries the order first.** The node checks the approval last, so the first operator hears of a misspelt name before it proposes, and a repeated order still succeeds. A federation with one operator makes no further call.

**A restore** begins with revocations that are signed before any ledger runs. There the authority, which must confirm the plan anyway, signs a permit for each, which is good only for that restore's first round.

## Each order

| order | operators | why |
| --- | --- | --- |
| revoke, drain, remove, abandon, revert, remove a model, resume, expire now | two | they are final |
| a lower retention | two | later rounds would expire before anybody noticed |
| unpin | two | the round may expire at once |
| a new key | two | no node can tell that it is the authority's. A false one bars the real key for good |
| bar keys | two, unless they are the present or former ones | it could bar a key that is not yet published |
| a new shape | two | a model of differences forgets the tensors that it drops |
| abandon a round that has no receipt | one | nothing is lost but a number. `publish` does that by itself |
| add a model, pin, enrol | one | they use up a name or a place, and can be removed, unpinned or suspended |
| open, await a key, suspend, any other setting, announce letters, keep a node | one | another order undoes them |

A node or an operator cannot be suspended. One operator who could suspend the others would lock the federation.

## Tests

`client/two_operators_test.go` gives each order with no approval and with four false ones, to a node and to a view, and shows some to a bank. `two-operators.txtar` has the commands, and a lost kit.

Outside scripts that deal a federation with two operators, and then have one of them revoke, drain, restore or publish a key, now see that order only proposed. They need `allow_one_operator_to_act_alone` in their cluster files.

## What is open

- `recover` needs only one operator, and the authority's permit if it gives up rounds. The ledger has stopped then, so there is nowhere to file a proposal. The second operator would have to sign the request itself.
- An operator and a lying node can abandon a round that has receipts, by calling it empty. Only the node that takes the order checks that.
- Whoever is shown an order without its chain cannot tell that its proposal was withdrawn. So a signed proposal to revoke a node, with a second operator and a lying node, still counts with some readers.
- A restore can take several turns of the two operators. It took five commands when it had to repeat the rule itself, a new key and a revert.
- With two operators, of whom one is dishonest, that one can keep changing settings until the authority has dealt a third.
