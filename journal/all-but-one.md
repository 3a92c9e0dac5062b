# A signer that does not wait for the last node

**This rule was built, and taken out again,** because a tester found [two holes](#why-it-was-taken-out) in the argument below. [The patch](trials/all-but-one.patch) keeps its code.

## The problem

Before a node signs for a closed round, it [asks all the others](three-witnesses.md) what they have witnessed. A node that had just been paused, or cut off, cost that close 2 s.
Those 2 s cannot be shortened. A node that takes longer is passed over, and so uses up the one honest node that may be out of reach.

## The rule

The signer S goes on as soon as every node but one, D, has answered, if all of these hold (`witness/poll.go`, `decide.Roll.Skippable`):

1. A receipt needs three witnesses. So there are four nodes or more, and none is draining or has yet to run.
2. No node has left in this round, no answer is in doubt, and the ledger lists no node that S has never heard.
3. S and each node that answered have collected D's deposition since their own start, and since the last restore or override. Each answer lists whose it has collected.

Otherwise the old rules apply, with their timers. The question to D goes on either way.

## Why it is safe

The old argument needs only that S has heard, and told, every honest node but one. It never uses the reason why that one was missed.
A node that is really out of reach cannot answer, so it is D, or else two are unheard and S waits as before. The liar gains nothing by silence, which only makes it D or brings the wait back.

- **A receipt** has two honest witnesses. One of them is not D, so it is S or has answered.
- **A late receipt** needs three witnesses that have not heard of the close. Only the liar and D are left.
- **Two signers** of different closes hear each other, or skip each other. Then both hear the same third honest node, which objects to the later one.
- **An order** was carried out by two honest nodes, and one of them is heard.

What is new is that D may be sound while *another* honest node is the one that counts as out of reach, although it answers. Condition 3 covers each way in which that can be.

| the node X that answers | without the condition | with it |
| --- | --- | --- |
| came back with an old or empty disk | X, D and the liar witnessed a receipt, and only D still knows | X passes on D's deposition. If D confirmed later than that, the bank has asked X again |
| has just joined three others | D and the liar were enough as witnesses before X came | the same, and D has needed three witnesses since it heard X |
| was silent through an override | D took X for gone, so D and the liar were enough | X collects again after the order to resume |

D is not noted as lost when it is skipped, but only when its whole time has passed. A lost node gets little time at later closes, so otherwise two sound nodes could be passed over together.

## What is given up

A receipt that only one honest node has noted, and that a liar then deletes, used to stop the round. It now does so unless that node is the last to answer. No bank was told that such a receipt was saved.
With two honest nodes out of reach and a liar, which the fault model does not cover, the two that remain of four confirm receipts alone. A signer that comes back may now skip the honest one of those.

## Options

| option | verdict |
| --- | --- |
| A timer that follows the round trip | A liar can load a sound node until it is late, while another is dead |
| Each answer says only "I have collected from all" | This was the prototype. A liar can hide D from a node with an empty disk, which then says so in good faith. It also did not cover an override |
| Leave a whole zone unheard, if receipts have two witnesses outside each zone | Not built. Orders would need the same spread, the zones are the ledger's word and so the liar's, and losing a site and one more node would stop the receipts. A site that has just fallen silent therefore still costs one close up to 2 s |

## What was checked

`witness/skip_test.go` has each condition in simulated time. With one node silent the voucher comes after one round trip, where it took 2 s.
The liars' simulation passed 120 seeds, and 30 among five nodes, in which honest nodes were down 300 times and no receipt of 330 was left out. We did not plant a fault in this rule to see whether those seeds would find it.

## Why it was taken out

A model that wrote none of this attacked it. In both cases a liar drops a receipt on five nodes, with fewer than the two nodes out of reach that the fault model asks for.
The result is still a true sum. `witness/slowest_test.go` has both. They fail with the rule, and pass without it.

- **A crash.** D confirms a receipt, and the liar hides it. S hears X, skips D and signs. X writes down what it has heard only a second later. If it crashes before that, and starts while S is out of reach,
  it confirms the receipt too. The argument for a late receipt took it that a node which has answered stays told. Without the rule, D's answer stops S.
- **A node that runs twice.** One process of X confirms the receipt with D. The other collected D's deposition earlier, and answers S. Condition 3 does not cover that way of forgetting.
  The liar must also hide the second process from the first, which would otherwise exit.

So the receipt that "only one honest node has noted" did matter: it can still be confirmed afterwards.

The first hole could be closed by a write to the disk before each answer at a close, or by a second question when only one node is unheard. We found no such remedy for the second.
A node that is paused or cut off just before a close therefore costs that close up to 2 s, as before. One that has been killed refuses the call at once.

## What was done instead

The 2 s now count from the first question that the node missed, and not from the close. A juror asks one as soon as a node is late, and a signer stops waiting once that has had its time (`witness/poll.go`).
That is the old rule for a lost node, applied at a later moment, and a tester found no fault in it.

**A pause just before a close still costs it over 2 s,** and so misses that target. To be silent for 2 s is what "out of reach" means. Any signer that goes on sooner passes over a node that the fault model counts as sound.
These ways round it were thought through, and not built:

| option | verdict |
| --- | --- |
| Four witnesses when four answer | The liar withholds the ledger from the fourth, and the bank falls back to three. To insist on four would stop five nodes that have lost a site |
| Skip one node only if the round has all its banks | No receipt can then be missing, unless a bank has signed two claims, as after a strike or a lost state folder. The question also finds hidden orders and second closes, and each would need a new argument |
