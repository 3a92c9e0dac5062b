# Bug 129: One node passes a lost round off as published, and its values go to a second sum

Status: mended.

## How it showed

A round published, and a restore lost it. A bank submitted the same values to the first round after the restore, which [bug 54](54-fork-around-an-abandoned-round.md)'s mend should refuse.
The node that it asked about the lost round showed that round's true manifest, and the bank signed. We showed that signature, and did not subtract the sums.
By reading, the same went for an abandoned round that two nodes had vouched for, unless the bank's own `fetch` had been told that it was abandoned.

## The cause

A manifest shows that a round was vouched for, and not that it still stands. No manifest names a restore until a round has published after it, so the bank had only one node's word.

## The fix

Before it sends the same values again, a bank reads the operators' orders from two nodes, and refuses if one gives the first round up.
With key holders all nodes may lie, and hide the order. There the bank also refuses if the result that it is about to sign for, as the round before, is older than the first round.

Nodes that all lie can still show every bank a chain that has the first round in it, if holders have unmasked that. To a bank it has then published, and the bank does not stop a program that has its receipt from repeating its values.

## The tests

`TestOneNodeCannotHideThatTheRoundOfSomeValuesIsLost` and `TestAllNodesCannotHideThatARoundPassesOverThatOfSomeValues` in `client`, which both failed before.

## What it cost

A `submit` that repeats values reads the whole chain of orders, which takes at least two more calls. Other uploads pay nothing.

## The attack

An independent check found that, with key holders, the mend looked only at the round just before. If the chain had left the first round out earlier, nodes that all lie could hide the order that abandoned it, show its manifest,
and get the same values signed by a bank that had its receipt and had not fetched it. The bank now follows the chain back to that manifest, and keeps the proof if it is not there. That takes a few more calls when values repeat.
`TestAllNodesCannotHideThatAnEarlierRoundPassedOverThatOfSomeValues` failed before.

What the fix admits is no further hole. A round that is in the chain has published, and a program that repeats the values of such a round, knowing that they are in it, can do so with honest nodes too.

By reading, no honest cluster meets the new refusals unless the first round was given up. Reading the orders takes two nodes, as confirming a receipt does.

A second check ran honest use over a long chain. With key holders and one node down, a bank that had its receipt for round 1 and had fetched nothing sent the same values to round 21. They were accepted.
By reading, the bank follows shortcuts, and nodes that all lie can forge one to the first round. It then sees what it would see if that round were in the chain, which is the case admitted above.
Only a bank that has fetched two rounds in a row checks the shortcuts between them.
