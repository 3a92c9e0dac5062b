# Bug 457: If an existing etcd outlives the nodes' disks, the restore's advice goes in a circle

Status: fixed.

## How it showed

An independent tester of the operator's tools found it. 

## The cause

A node that sees a ledger no longer counts as empty, and there was one message for that.

## The fix

The message names the existing etcd.

## The tests

`external-etcd.txtar`.

## What it cost

Nothing that was noticed.
