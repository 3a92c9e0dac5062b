# Bug 456: The scheduled backup makes an interrupted restore unrepeatable

Status: fixed.

## How it showed

An independent tester of the operator's tools found it. 

## The cause

The job backed up the cluster that awaited its resume, so the plan no longer matched the newest backup.

## The fix

The restore finds the backup that its plan was made with. Nothing is pruned until a round has opened.

## The tests

`lost-orders.txtar`.

## What it cost

Nothing that was noticed.
