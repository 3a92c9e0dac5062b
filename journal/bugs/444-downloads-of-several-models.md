# Bug 444: With several models, nothing bounds the memory of downloads

Status: fixed.

## How it showed

An independent tester of the core found it. With four models and 860 slow banks, a node grew from 0.7 to 4.4 GB.

## The cause

Readers that share a cached copy count against no budget. Each model was compared with the whole cache, so they pushed each other out, and each reader held a copy of its own.

## The fix

A model counts as shared only if the cache will keep it beside the other models. Otherwise its readers take memory from the budget of downloads.

## The tests

`TestReadersShareACopyOnlyIfTheOtherModelsLeaveRoomForIt`.

## What it cost

Such readers can now get `overloaded`, as those of one large model do.
