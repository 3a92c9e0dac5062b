# Bug 102: One node's word overwrote a key holder's list of nodes

Status: mended.

## How it showed

We found it while listing [every deletion at a holder](../../docs/deletions.md#at-a-key-holder). One node named only itself, and the holder saved that list. If the nodes in its kit had been replaced,
a holder that then restarted knew no honest node, and counted as away.

## The cause

The holder saved whichever list it had heard last.

## The fix

It saves all the addresses that it polls. One goes only once the holder cannot reach it, and no node has named it for ten minutes.

## The test

`TestOneNodeCannotTakeAnotherOffAHoldersDisk`, which fails without the fix.

## What it cost

A lying node's false addresses are saved too, up to the limit of 1,024 that there was already.

## The attack

**The fix had made a flood of addresses last for good.** One node named 1,024, under its own name or as other spellings of an honest node's address. The holder dropped neither kind, and now saved them.
So even after that node's revocation and a restart it never polled a new node. An address now also goes when its node is revoked, or when no node has named it for ten minutes and the same node answers at another.
And an address may have at most 1,024 bytes, since a node could fill the disk with long ones.

`TestARevokedNodesFalseAddressesKeepNoNewNodeFromAHolder` and `TestANodeCannotFillAHoldersDiskWithLongAddresses` fail without these mends.
A second check read them, and ran nothing. It found no way to have a holder drop the last address at which a node in good standing answers.
Until it is revoked, a node can still keep the list full. The holder then polls only the nodes that it had, and those in its kit.
