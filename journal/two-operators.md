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
| revoke, drain, remove, abandon, revert, remove a model, recover, resume, expire now | two | they are final |
| a lower retention | two | later rounds would expire before anybody noticed |
| unpin | two | the round may expire at once |
| a new key | two | no node can tell that it is the authority's. A false one bars the real key for good |
| bar keys | two, unless they are the present or former ones | it could bar a key that is not yet published |
| a new shape | two | a model of differences forgets the tensors that it drops |
| abandon a round that has no receipt | one | nothing is lost but a number. `publish` does that by itself. It is refused while the ledger may have lost receipts, since such a round only looks empty |
| add a model, pin, enrol | one | they use up a name or a place, and can be removed, unpinned or suspended |
| open, await a key, suspend, any other setting, announce letters, keep a node | one | another order undoes them |

A node or an operator cannot be suspended. One operator who could suspend the others would lock the federation.

## A recovery

The ledger has stopped, so there is nowhere to file a proposal. At first one operator was therefore enough, and its false word about the nodes that are gone could lose receipts.

| option | verdict |
| --- | --- |
| The first operator signs a file, which the second carries with the request | The second could use it again in a later outage, unless it named each node's start. It then says no more than each node could remember |
| The authority's permit stands in for the second | Only `--first-round` has one. It names no node, and lasts seven days |
| **Each node remembers the first operator's word, and obeys when another gives the same** | Chosen. It is the same two commands as for any order, and nothing is signed that could be used again |

A proposal lapses after a day, when the node restarts or its log moves, and when its operator is revoked. A lost kit locks nothing: nodes check a certificate without the ledger, so the authority can deal another during the outage.
The price is that an outage which needs an operator now waits for two. `sealedsumd override` needs no second, since it takes each node's own machine.

## An operator's other calls

| call | what one operator can do with it |
| --- | --- |
| restore, and its files | Nothing without empty disks and the authority's warrant |
| post letters | Only the authority's, and never an older one over a newer |
| announce letters | It can name an edition so high that it stays the highest. A tester, which is a model, found that nodes then never saved a later renewal's letters to their disks. They now go by the last announcement. Each bank's first call in a round still reads its letter from then on |
| note a backup | It can make the status show a backup that does not exist. Nothing is deleted on that word |
| hand over early, read the disks again, ask for a tip | They cost the nodes some work. The last can put back a round that had published |

This table is by reading.

## An operator who never pauses

An order names the one before it. So an operator near the nodes could make every order of another lapse, even the one that revokes it. In a test in simulated time, with an order
every 100 ms and the other operator 200 ms away, the other got nothing in for as long as it tried.

| option | verdict |
| --- | --- |
| A rate for each operator | Orders that are evenly spaced still starve an operator whose round trips take longer than the space |
| A pause after every 64 orders, kept in the ledger's head | It changes the wire, and enrolling 10,000 banks would take five minutes more with nobody waiting |
| **A node that has seen an order overtaken makes an operator wait 2 s between two of its own** | Chosen. It costs nothing while nobody waits. The loser tries every node, so all soon hold the other back |

A false claim to be waiting costs the others 2 s for each order, and no more. Orders that were signed ahead are refused meanwhile, or they would all wait at once.
`TestAnOperatorWhoOrdersWithoutPauseKeepsNoOtherWaiting` fails without the rule. A lying node can still file the flooder's orders, but it can stop the service anyway.

No small rule bounds the length of the chain or the roster. An honest operator enrols 10,000 banks in a row, and opens a round every second, so any quota that lets it work lets another
add millions of orders in a month. That needs a signed summary in place of the chain's beginning. The flooder can now be revoked in seconds, which bounds the harm by the time until somebody notices.

## Tests

`client/two_operators_test.go` gives each order with no approval and with four false ones, to a node and to a view, and shows some to a bank. `two-operators.txtar` has the commands, and a lost kit. `a-recovery-takes-two-operators.txtar` has a recovery.

Outside scripts that deal a federation with two operators, and then have one of them revoke, drain, restore or publish a key, now see that order only proposed. They need `allow_one_operator_to_act_alone` in their cluster files.

## What is open

- The chain of orders and the roster never shrink. So an operator can leave both longer for good. That is a limit and has no failing test: each of those orders is valid, the chain is the record that every bank checks from the genesis, and the fault model lets an operator stop the service outright.
- An operator and a lying node can abandon a round that has receipts, by calling it empty. Only the node that takes the order checks that.
- Whoever is shown an order without its chain cannot tell that its proposal was withdrawn. So a signed proposal to revoke a node, with a second operator and a lying node, still counts with some readers.
- A restore can take several turns of the two operators. It took five commands when it had to repeat the rule itself, a new key and a revert.
- With two operators, of whom one is dishonest, that one can keep changing settings until the authority has dealt a third.
