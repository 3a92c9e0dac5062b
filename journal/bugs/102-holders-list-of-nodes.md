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

Not attacked yet.
