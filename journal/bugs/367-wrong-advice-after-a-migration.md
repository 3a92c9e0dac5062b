# Bug 367: With key holders, a migration tells banks to send again what is then rightly refused

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 13). With key holders, a migration tells banks to send again what is then rightly refused. Fix the advice, and keep the refusal.

## The cause

The advice was to send the same update again, which key holders rightly refuse.

## The fix

The manual and both commands tell banks to train on, and send new updates.

## The tests

None: only the wording changed.

## What it cost

Nothing that was noticed.
