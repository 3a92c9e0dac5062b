# Bug 352: A restore resumes under terms that the banks no longer accept

Status: fixed.

## How it showed

An independent tester of backups found it (backups 7).

## The cause

It resumed although orders were left to be given by hand.

## The fix

It opens no round while terms, a shape or a refused order are left, and exits non-zero.

## The tests

The tester's script passes. `lost-orders.txtar`.

## What it cost

Such a restore must be run again.
