# Bug 482: A write that hangs, while the probe of the disk works, stops the rounds

Status: fixed.

## How it showed

Seed 20001969 of the simulation, at 71c43ebe. Three nodes were left, and the closed round waited for good for the third copy on one of them.

## The cause

A disk counted as hung only if it finished no write at all. Since a round [waits for its third disk](../three-disks.md), a node that is stuck and seems fit stops it.

## The fix

A node is also unfit once one write has been the oldest under way for a minute. A long queue at a slow disk does not count, since its first place keeps changing.

## The test

`TestANodeIsUnfitIfOneWriteHangsWhileOthersEnd`.

## What it cost

One lock for each write. Such a hang still holds a round up for 70 s.
