# Bug 170: With FedAdam, the base falls back after a restore

Status: mended.

## How it showed

An independent tester of the clients suspected it from the code. On real nodes, a bank trained five rounds, the cluster was restored to round 1, and the bank's program was started again.
The base had reached 7.5, and was 2.1 after the next round, although the guide says that training goes on from the bank's last update.

## The cause

The bank trained on from its last update, but sent it with the Adam state of the backup's round. That state names the base from which Adam's step starts.

## The fix

The last update is kept with the state that it was sent with, and the bank goes on from both. The same case now gives 7.4, since it takes round 5's step again.

## The tests

`test_a_bank_that_restarts_after_a_restore_keeps_its_fedadam_training` in `python/tests/frameworks/test_loop_loses_nothing.py` fails without the fix. It has one bank.

## What it cost

With FedAdam, the file of the last update is four times as large. Writing it was not timed.

## The attack

Not yet attacked.
