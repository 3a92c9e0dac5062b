# Bug 321: After a restore, lost rounds count twice, and every bank is 0.065 off

Status: fixed.

## How it showed

An independent tester of models of differences found it (differences 2).

## The cause

A bank that lacked its base measured its move from the restored round, though the other banks' base had the lost rounds already.

## The fix

It is refused as `stale`, and told which round to fetch.

## The tests

The tester's script passes. `test_a_move_from_a_lost_round_is_refused_if_the_bank_lacks_that_base`.

## What it cost

That bank's training since the backup does not count.
