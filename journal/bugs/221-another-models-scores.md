# Bug 221: Two models' loops got each other's scores

Status: mended.

## How it showed

An independent tester of the clients found it. Three banks trained two models, and gave both loops a `Scoring` on the same summed model.
One model's true area under the curve was 1 and the other's 0, but both histories said 0.33, 1.0, 0.67 and 0.33, with no error.

## The cause

The question that is summed with the scores named the round of training, and not the model. Whichever of a bank's loops answered first counted for both.

## The fix

The question names the trained model too. A loop whose round has another model's answers logs that the questions were mixed, and has no scores for that round.
A loop of your own must pass the name, as `scoring.score(round, model)`.

## The tests

`test_a_loop_does_not_get_the_scores_of_another_model`, in `python/tests/frameworks/test_scoring.py`, fails without the fix. The tester's case gave no wrong score.

## What it cost

The question's hash is another, so there are no scores until all banks have this version. Two models still need a summed model each to be scored in every round.

## The attack

An independent check ran the tester's case again, and got no wrong score. But a loop of your own that did not pass the name asked about `default`.
A second check ran two such loops on one summed model, and the model whose true score was 0 got the other's 1.

The name is now required, so `scoring.score(round)` raises `TypeError`. `test_a_loop_of_your_own_must_name_the_model_that_it_scores` fails without that.
The package cannot check that the name is true: two loops that give the same one ask the same question.
