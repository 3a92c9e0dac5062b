# Bug 118: a bank's metrics could be mixed with the others' question, and then read

Status: mended.

## How it showed

One bank's metrics went to the round in which the other banks asked a question of `Statistics`. Every call gave
`MixedQuestions` and no number, as it should. But any bank could fetch the round's totals. Where the others had zeros, as in
the empty bins of a histogram, those were the first bank's metrics, and the size of its test set.

## What caused it

Every question began at the model's first cells, and a Flower server chooses the round of the metrics. In FLARE a node
names it.

## The fix

The last sixteenth of the cells is for the frameworks' metrics alone. Every other question has noise there, and the metrics
have noise in the rest (`_sums._room`). So the totals of such a round show neither.

## The test

`test_a_server_that_mixes_a_banks_metrics_with_the_others_question_shows_them_to_nobody` in
`python/tests/test_statistics_hold_up.py`. It failed without the fix.

## What it cost

In the default layout a question may take 15,000 cells, and not 16,000, and there is room for 71 metrics, and not 1,142.
More needs a larger model. The trees example asks for one. All banks must upgrade together.

## Scores

`Scoring` takes its round from a node too, and shared its cells with the calls of `Statistics`. Mixed with one of those, it showed a bank's count of frauds.
The same fix did not fit, since the default scores take 8,008 cells, which is half the model.

So that use is now refused. `Scoring` takes only a model that has a tensor named `scores`, as from `Scoring.layout()`, and such a model takes no other question.
The bank looks at the shape of the very round that it answers, so a new shape cannot bring the two together.
`test_scores_that_are_mixed_with_the_others_question_show_no_banks_frauds` tries both ways, and across a new shape. It used to show the count, and now shows that nothing is sent.

It costs one more model for a federation that uses both. One that used `Scoring` must add that model.

## The attack

An independent check read the fix, and ran nothing. It found no fault: the two kinds of answer share only the cells of the question's hash, and each has noise in all of the other's.
Both are placed by the round's own shape, also when that has just changed. It agreed that the case of `Scoring` was open.

A second check read the mend of that, and ran its test. It looked at a bank that remembers an older shape, at the frameworks' metrics, and at banks with different thresholds. It found no way to put scores and another question in one round.
