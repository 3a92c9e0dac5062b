# Bug 163: A new key or shape is never ordered while rounds are short

Status: mended.

## How it showed

An independent check of the fix for [bug 141](141-a-new-key-undoes-a-reshape.md) found it. Rounds took about 0.8 s, and the operator's link had a round trip of 0.3 s.
`publish` failed twice as `unavailable`, and `model reshape` once, each after about a minute. Without that fix all three succeeded. A new key could thus not shut an expelled bank out.

## The cause

An order names the end of the chain, and also the newest and the latest round. A node refuses it if any of those has changed. That fix read all three before it worked the order out, which takes several calls.
If a round opened or published meanwhile, it began again.

## The fix

`operate.OrderAfresh` keeps the end of the chain from before, and reads the rounds again just before it signs. It works the order out anew only if the chain ends elsewhere.

## The tests

`TestAnOrderIsGivenThoughARoundPassesWhileItIsWorkedOut` in `cmd/sealedsum` fails without the fix. In the case that showed the bug, all three commands now succeed, in 11 to 28 s. Before either fix they took 10 to 21 s.

## What it cost

One more call to each of two nodes. Like every order, these still need one round trip in which no round opens or publishes.

## The attack

An independent check found no fault. On real processes, all three commands succeeded over the long link, in 10 to 25 s, and with one node paused, in 6 to 11 s. The case of bug 141 undid no reshape in 60 tries.
The new test fails without the fix, and that of bug 141 fails if the order is signed for the end of the chain that was read last. The new test passes without the second reading, since the retry then uses the order that was worked out.
By reading, both orders are worked out only from what other orders set, so a round that passes makes neither stale.
