# An update enters only a sum that its bank signed it for

## The problem

An independent check of 69fb31e exposed a whole update in two ways, each with one lying node.

1. The node kept an honest operator's `abandon` order, let the round publish, and showed the order to banks. They sent the same updates to the next
   round. The difference of the two averages gave all 10,000 values of the bank that was left out, to within 2e-5.
2. The node said that no round had published. Banks that restarted then sent the zeros of `agree_on_start` to a round that had one real update,
   which another bank read to within 1.1e-5. Key holders did not help.

The cause is the same. What a bank sends depends on what it was told, and its signature did not say what that was.

## Why earlier reviews missed them

The [first review](security-review.md) found that a node could pass a round off as abandoned, and we mended that story: banks asked for the operator's
signature, and the operator told two nodes. We took a signature on an order for proof that it had been carried out. The test of the mend had a node with no order,
and an order that every node had, but never a true order in the wrong hands. And the second node's refusal became a warning, which `Abandon` threw away.

The attacks in `lab/liar` were all on what a bank *accepts*, and were written in Go. `agree_on_start` was in Python, and was judged as a matter of accuracy:
its journal entry asks what happens if a bank is mistaken, and never if a node lies. A check that the latest round does not go backwards existed, but
"there is none" came as a refusal and went round it. In both cases every sum was right, so no checker of histories could see anything wrong.

## What a claim says

Only the last of these was built. The others were turned down on paper.

| option | bytes in a receipt | verdict |
| --- | ---: | --- |
| mend the two stories only | 0 | a bank that has lost its state folder is still fooled, and so is one that is shown an old base |
| the hash of the previous manifest | 0, as the round's record has it | every bank must fetch a manifest before it submits, or else sign a node's word, which proves nothing. It cannot express `max_lag` |
| the list of rounds that the bank believes abandoned | unbounded | says nothing of an old base, and nodes would need the whole chain |
| **how many of the rounds just before did not publish** | 8 | chosen |

One number covers an abandoned round, an old base and "nothing has published". A node compares it with the round's `previous`, which the manifest also has, so an
audit checks it too. 0 claims nothing, so a program that only submits needs no further call. The ordinary round costs no further request, and 30,000 banks
add 240 kB to the ledger until the round retires. `previous` is now part of the name of a partial sum, because a node that vouches does not see other groups' claims.

A node that forges the ledger can change `previous` to fit. So each node also keeps on its disk the last round that it vouched for and then saw published, which
is one more small write a round. We did not make a node refuse merely because it had *vouched* for the earlier round. That would close the remaining
fork, but a round that is stuck with most shards vouched for is just what operators abandon, and no round could then follow it.

**Key holders** have no chain but their votes. The first idea was that a holder refuses a claim that skips a round in which it voted. That stops a federation for good once a round is
opened and then really abandoned. So the header names the first skipped round that *no operator gave up*, which in an honest cluster is none. A holder that votes for such an upload
spends its vote in the skipped rounds on an empty set, so the order in which nodes ask does not matter. The values of a round that was given up are guarded as before, by the bank's record of its offers.

## Orders

Every order now goes to two nodes, and fails unless both say that it is done. The second is given the instruction, signed afresh, and not the first's text: a node that pretends
is then put right instead of merely found out. A reader asks two nodes for the last order of the chain, which the hashes extend to all of it. Signed confirmations would save that request, but
would need a new record and a rule for revoked signers, for something that is rare.

Looking for other effects found two. Only `abandon` and `revoke` went to a second node, so one node could pretend to change a cap, the terms or the key. And a bank took a new model or shape
from one node's chain, and kept a model's origin for ever.

## Initial weights

Rounds in which most banks send known values are a standing danger, so the two of `agree_on_start` are gone, with the scaling and the marker file that they needed.
Banks load a file or use a seed, and compare a SHA-256 that is in the kit, or in the order that added the model. It is exact, where the old check was of an average. The
price is that a pretrained model must reach the banks by some other way. The digest guards against mistakes: nothing can show that a bank trained from the weights that it checked.
