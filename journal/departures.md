# Nodes that leave in mid-round

**The problem.** A revoked node's word counted for nothing, since that is how an operator ends a liar's false claims. A drain ends in a revocation too.
So a liar, one node out of reach and one honest node that left could together drop a receipt ([bug 275](bugs/275-a-revoked-witness-binds-nobody.md)).
No node can tell whether the one that left was the liar, so the rules must be right in both cases.

## The rules

They apply if the cluster had five nodes or more with those that left, [not counting replacements](bugs/297-four-nodes-count-as-five.md). `witness/decide/departure.go` has them.

1. **After a departure, a signer passes over no node that it has not heard since.** A receipt has two honest witnesses, so if one left, the other is heard.
   Each node collects these *depositions* at once and keeps them on its disk, so a node that fails later holds nothing up.
2. **Until it has heard them all, a node stays bound by what the one that left had committed to**, and asks banks for three witnesses. By then it has heard any signer that relied on that node.
3. **If two have left, what they held against the round still counts.** They may be both honest witnesses. The second gave its deposition when the first left.
   If they lied, the round must be abandoned, which a liar could always bring about.
4. **A node that drains confirms no more receipts, and the drain waits for its deposition.** Nobody is then waited for. Its word binds the round even after its removal,
   since banks that have not heard of that still take its voucher. To revoke it ends that.
5. **A node that was lost before it left makes nobody wait**: it missed a question that two others answered, and has not spoken since. It would have been passed over anyway,
   so its revocation makes nothing possible that was not. What it had said still needs rules 1 and 2. So a lost site can be replaced one node at a time.
6. **A signer need not wait if two nodes that answer it need not.** One is honest, and passes on its depositions. That serves a node which has joined since.

A departure concerns a round if its order comes after the previous round's close, by that round's vouchers, and after the last abandonment or restore.

## A node that starts

A node with an empty or old disk has lost its testimony just as if it had left, and it cannot tell that a disk is old. So every start collects depositions too, and the node passes them on as their givers' word.
It then has whatever it had witnessed together with another honest node. If the other confirms the receipt only after that, [the bank asks this one again](bugs/520-a-witness-forgets-before-the-next-confirms.md).

## Options

| option | verdict |
| --- | --- |
| The word of a node that left counts until the round ends | Each lie would cost a round, and it does not help if nobody has heard that word yet |
| Go on asking the revoked node | Every node would have to accept its certificate, and the runbook has it switched off |
| A drain waits for the publication | An open round can last for days, or never reach its quorum |
| Rule 1 alone | Two drains in one round still lose a receipt, and a drain beside one dead node stops the rounds |
| Wait only if exactly one node is silent, since two are outside the fault model | The liar falls silent too |

## Waits that safety did not need

Five of 12,400 seeds stalled with three sound nodes. Rules 4 and 5 would have let them go on, but the nodes had not collected what those rules need.

| why the round waited | now |
| --- | --- |
| A dead node's drain ended after three tries. They went only to nodes that had yet to answer, so none was answered by two, and none showed a loss (seed 3222) | The drain has all nodes greeted. While another is silent, it waits until the one that leaves is heard, or noted on the disk as lost |
| The tries were used up just before a node that had been cut off, or had a damaged note, could be heard | If all answer, the drain still gives it 30 s |
| By reading: it spoke just before its removal, and so was neither lost nor heard | A draining node stays lost until it answers for its deposition |
| A death went unnoticed until the next close, or for a minute | A node greets all when a neighbour's probe or any mark changes, and after its own pause. That is the *roll call* |
| A node that had never met the dead one could not call it lost | It can, if its kit names that one |

The roll call also ends the mark of a node that has come back, at that node's next probe. A question that was put before it spoke no longer marks it again.
Seeds that were aimed at drains, with one node cut off or paused as the faults end, stalled in 2 of 2,773 without the second and third rows, and in none of 5,557 with them.

## A draining node that turns up just before its removal

A drain ends once each node has either heard the one that leaves, or need not. The operator's command collects those answers, and then gives the order.
Two of 20,000 seeds stalled because the node turned up in between. It was then neither lost nor heard, so the round waited for a dead third node.

| seed | what happened | now |
| --- | --- | --- |
| 97003211 | It was lost, and then answered without knowing of its drain. Any answer ended the mark | Only its last deposition ends the mark. While it answers, the drain waits for that as for any node |
| 97018135 | The others had joined after it fell silent, and had never met it. It answered with a damaged note | A node that is first met while it drains, and that the kit does not name, has that mark too |

The longer mark would have let such a node witness a receipt that nobody collects. One with a damaged note confirms none anyway. One whose view lacks the drain would have gone on for 5 s, until it asks for the order.
So the question now names the nodes that are draining, and such a node stops at once. It believes that for 10 s at most, since the asker may lie.

## The wait that stays

A running node R is revoked, and S is silent. The signer hears all the others, and none objects.

| | R | S | one of the others | the signer must |
| --- | --- | --- | --- | --- |
| first run | was the liar | is dead | is honest | sign, by point 5 of the fault model |
| second run | witnessed a receipt | witnessed it too, and is cut off | is the third witness, and has deleted it | not sign, by point 4 |

It gets the same messages in both, so it waits until S answers or is revoked too, and the status names S. The same two runs arise if R has left in good order, and all but one of the nodes that heard it are then silent or have lost their disks.
A dead node counts as running if it is revoked while fewer than three nodes work and have their notes, since so few cannot show a loss. The simulation's operator revokes only then, and so follows all the advice for that round.
For a running node, `sealedsum revoke` tells of the wait before it asks for consent, and names the drain, after which nothing waits. It does not refuse, since a compromised node must go at once.

## What it costs

- A roll call is one small call to every other node, for each model, at most once a second, and only with four nodes or more.
- A draining node is none of the three that a receipt needs.
- Each drain or revocation makes every node call every other once. We did not time that.

## What is left

A node [hands over before it is revoked](bugs/275-a-revoked-witness-binds-nobody.md#two-that-are-revoked-together). Two that are silent then count as two out of reach. To the others that looks just like a lost site.
A revoked node's voucher and a liar's still count as two with a bank that has not heard of the revocation.

## Wrong guesses

That rule 5 was needed only for nodes lost together, and rule 6 not at all. The simulation then stalled in three of some thousand seeds, with a quick drain or a revocation beside a dead node.

That the moment in the order says which round was under way. The operator takes that from one node, which may be the liar.
