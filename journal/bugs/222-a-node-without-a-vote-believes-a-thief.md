# Bug 222: A node without a vote follows a revoked node, though it knows of one that has the revocation

Status: mended.

## How it showed

Five seeds of the voters' `TestDisasters` failed with "follows the ledger of a revoked node": 4359 and 4624, and 410005, 411571 and 417328 of 8,000 new ones.
They had been put down to [what is left of bug 1](01-revoked-node-replaces-the-ledger.md#what-is-left). Traced one by one, all five take the same route, and it is another.

A node without a log starts on an old disk, from a moment when there were two voters. One of those has since been revoked, and its thief has overridden. The other has an old or empty disk, and rightly waits for its own witnesses.
The node hears both, and follows the thief. Unlike the nodes of bug 1, it knows of a node that has the revocation, and only does not wait for it.

| seed | the node | the revoked voter | the other voter, and its disk |
| --- | --- | --- | --- |
| 4359 | g | d | e, empty |
| 4624 | d | b | c, old |
| 410005 | d | c | a, old |
| 411571 | d | a | c, old |
| 417328 | d | b | a, old |

## The cause

A node that starts waited for the nodes without a vote only if *most* of its voters might have old disks. One of two is not most, and the thief counted as the sound one.
That leeway is meant for a node that is itself one of two voters, and restarts while the third node is dead. A node without a vote got it too.

## The fix

With fewer than five voters and no two good witnesses, a node also waits for the other nodes if a voter has answered and is no good witness (`recovery.Unheard`).
That changes only the case of a node that knows of two voters, and is neither. It goes on as soon as the second voter has finished its own wait and has a ledger.

A node whose disk says that it and the revoked node are the only voters is still misled, and so is one that has it and that node as its witnesses. That is bug 1.

## The tests

`TestANodeWithoutAVoteTakesNoThiefsWordAlone` played the five seeds, until a change to the simulation changed their draws. It now sets the case up directly. Its first seed fails without the fix, and that is a planted bug. `TestWhomANodeThatStartsBelieves` has six new cases too.
Two of them fail without the fix, and four show that the wait ends. The case has not been run on real processes.

With the fix, no seed failed in `TestDisasters` (1 to 8,000, and 410,001 to 418,000), nor in 2,000 each of the voters' `TestSeeds`, `TestMissedOverrides` and `TestRotAmongBadDisks`, or 1,000 of `TestOutages`.

## What it cost

Suppose that there are two voters and a dead node, and that one voter loses its disk just as a node without a vote restarts. Those two now wait for the dead node, or for an operator's `--gone`, and say so.
The same was already true with three voters. No format has changed.

## The attack

An independent check found no fault. By reading, the new condition matters only to a node that knows of exactly two voters and is neither, and two informed witnesses still end its wait.

It ran the case of the cost on four real nodes, just after an override had left two voters. The two nodes waited for the dead one, and named it. After `--gone` they asked for `--first-round` too.
The program from before the fix also waited there, and asked for the same. The check could not keep a node without a vote running beside two voters in any other way, since a drained one stops. It ran no thief.
