# Bug 385: A folder that is being saved gets a receipt as a mix of two checkpoints

Status: fixed.

## How it showed

An independent tester of model files found it (files 25). One shard was replaced before the submit, and one during it. The round had one layer of each checkpoint.

## The cause

The library renames a new file over the old one. Both readings used the old file, which was still open.

## The fix

Each reading ends with a check that every path still names the file that is open. A save that stands still for the whole of both readings cannot be seen.

## The tests

The tester's script passes. `TestAShardThatIsReplacedIsNoticed`.

## What it cost

Two calls of `stat` for each file.
