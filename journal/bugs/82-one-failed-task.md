# Bug 82: one failed Flower task ended the run

Status: mended.

## How it showed

One site failed once, which left a round short of its quorum. An hour later the run ended with `every client failed`.

## What caused it

Every site waited for that round before its next task, and so did the only one that could complete it.

## The fix

A site that has waited ten seconds looks at the round. If that is open and lacks its quorum, the site goes on from the
latest base. It needs no word from the server for that, so FLARE's sites do it too.

## The test

`test_a_run_goes_on_after_one_client_fails_once` in `python/tests/frameworks/test_flower_server_is_not_trusted.py`.

## What it cost

The failure uses up one round of the framework. So does each task of a server that selects fewer sites than the quorum.

## The attack

An independent check read the fix, and found nothing. The test failed with the fix taken out.
