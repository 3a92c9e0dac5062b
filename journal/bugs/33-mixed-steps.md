# Bug 33: scores and metrics mixed different rounds

Status: mended.

## How it showed

A perfect model scored an area of 0.33, and Flower reported a loss of 6.04 for 0.125.

## What caused it

If a round of statistics lacked its quorum, the next step's answers joined it. The question did not name its step, so
nothing noticed.

## The fix

Scores name their round of training. Metrics name the model, the base and whether they are of training or of evaluation,
in the bank's own words and not the server's. A mixed round then gives no result.

## The test

`test_the_scores_of_a_round_have_no_earlier_rounds_predictions` in `python/tests/test_statistics_hold_up.py`, and
`test_the_servers_averages_of_an_evaluation_have_no_metrics_of_the_training_before` in
`python/tests/frameworks/test_flower_server_is_not_trusted.py`.

## What it cost

A step that one bank misses costs the results of that step and of the next.

## The attack

An independent check read how each question is named. A server cannot choose the name, and a round that mixes two steps
fails its tag. It found nothing.
