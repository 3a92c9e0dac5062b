# Bug 190: In FLARE, one site's failed task ended the whole job

Status: mended. The wait for a failed site's metrics was [removed last](#the-server-asks).

## How it showed

An independent tester of the clients found it. One of four sites had NaN in one update, or its bank was suspended. The round had its quorum of three, and yet the job
ended with `FATAL_SYSTEM_ERROR`. Nothing was lost or wrong.

## The cause

By default FLARE's `FedAvg` needs an answer from every site that it selected, and `SealedSumRecipe` left it so.

## The fix

The recipe has FLARE pass over a failed task, as Flower does. The job still fails if no site of a round answers. A job that is not built from the recipe
should give its `FedAvg` `ignore_result_error=True`.

With `statistics=`, the other sites would then have waited for the failed site's metrics. So a site whose update is refused still sends them, as one that is too late does.

## The tests

`test_a_job_goes_on_without_a_suspended_bank` and `test_a_site_whose_update_is_refused_keeps_nobody_waiting_for_its_metrics`, in
`python/tests/frameworks/test_flare_site_fails.py`, fail without the fix.

## What it cost

A job whose failing sites leave no quorum now runs through its rounds and publishes none. Its log has each failure.
With `statistics=`, a site that sends no metrics, as when it fails before its script has answered, holds the others up for `wait`, which is an hour by default. They cannot tell it from a slow one.

## The attack

An independent check ran the tester's cases with `statistics=`. The jobs went on and published their rounds. It also found [bug 209](209-a-late-site-holds-up-a-flare-job.md).

**The wait for a failed site's metrics remains.** It ends after `wait` and, by reading, comes again in each round for as long as the site fails. Before the fix such a job ended at once.
The check made no attempt at a mend. A site that stopped waiting sooner would also give up on a slow one, and only the server knows the difference.
`test_a_site_that_fails_before_it_has_metrics_keeps_nobody_waiting` was expected to fail then.

## The server asks

Only the server knows that every site has answered or failed, so sites no longer wait for the averages inside their task. Each says in its answer that its metrics are in a sum. The aggregator then asks those sites,
with one of FLARE's auxiliary messages, as the Flower strategy does. A site reads nothing of that message, and answers at once if the sum lacks its quorum.

A second task with an executor of its own would have changed every job that is not built from the recipe. Ending the wait when the round of training publishes would not help where that round needs the failed site too.

`test_a_site_that_fails_before_it_has_metrics_keeps_nobody_waiting` now runs a job in FLARE's simulator, with the default `wait` of an hour and a script that raises at one site.

## A site that falls silent

One that did so between its answer and the server's question held the server for an hour, in Flower too. Every site has the same averages, so the server now waits a minute, and takes any answer. It asks again, for longer, only if there is none.
The test is `test_a_site_that_falls_silent_after_its_answer_holds_up_no_averages`.
