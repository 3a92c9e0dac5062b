# Bug 103: A failed read made a key holder overwrite other holders' shares

Status: mended.

## How it showed

We found it while listing [every deletion at a holder](../../docs/deletions.md#at-a-key-holder). One read of an upload's file failed. When the holder's own share came again, it wrote the file anew,
without the shares that it kept for others. Those then had one copy fewer than their receipt had counted on.

## The cause

A file that could not be read once was taken for damaged.

## The fix

The holder reads the file again before it writes, and keeps what is in it. If that read fails too, it does write the file anew, or one bad sector would keep it out of the round.

## The test

`TestAReadThatFailsOnceCostsNoOtherHoldersShare`, which fails without the fix.

## What it cost

A holder looks for the file before it saves each share.

## The attack

By reading. No share is lost unless both reads fail. If the first failure was at the holder's start, it keeps the spare shares but no longer offers them by itself. A node still gets them at the close, when it asks for copies.
