# Bug 156: One failed task ended a Flower run whose round waited for weight

Status: mended.

## How it showed

An independent tester of the clients found it. One task failed once. Its round then had a quorum, but one bank had more than the largest portion of the weight.
Every site waited for that round until its time ran out, and the run ended (§B5). No data was lost.

## The cause

The fix of [bug 82](82-one-failed-task.md) compared only the receipts with the quorum. The status also says when a round waits for weight, and the Python package did not read that.
A Flower site that was asked for the averages of metrics had the same gap, and waited for a round that could not close.

## The fix

`Status` has `awaits_weight` and `needs_uploads`, as in Go, and both places use them. A node's count of weights can be behind its count of receipts,
so a site gives a round of metrics ten seconds before it believes that the round waits for weight.

## The tests

`test_a_run_goes_on_after_a_failure_leaves_its_round_waiting_for_weight` and `test_a_site_does_not_wait_for_metrics_whose_round_waits_for_weight`
in `python/tests/frameworks/test_flower_server_is_not_trusted.py`. Both failed without the fix.

## What it cost

As in bug 82, the failure uses up one round of the framework. So does each task of a server whose choice of sites has too much weight at one bank.

## The attack

An independent check reran the first tester's case, and the run now ends well. By reading, a site that wrongly believes that a round waits for weight only trains again,
and its first update still counts. A FLARE site does not look whether a round of metrics can close, for weight or for a quorum. It waits for `wait` seconds, and goes on with no averages.
The check did not run FLARE with a largest portion.
