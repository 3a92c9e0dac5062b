# Bug 54: one node forked around an abandoned round, and the two sums revealed an update

Status: mended.

## How it showed

A node got a round vouched for, and kept it from publishing until an operator abandoned it. The banks sent the same
values to the next round, without the victim. The two sums differed by its update, to within 3e-05.

## What caused it

The client guarded against repeated values only with key holders. It also forgot what it had sent as soon as it fetched
that round or a later one, so a restore could have it repeat a round that others had read.

## The fix

No node can prove that a round has no sum. So the client notes where any values go, and refuses them for another round
unless the first has published and is not lost. It keeps the notes until it has fetched 256 later rounds. The refusal is
`terms`, with `sent_to`.

The training loops, and their copy in `lab/simulation/liars`, then train on from the update. After a restore they begin
from their last update, and not from the older base. Statistics get past such a round, since they stay among the same
banks (bug 50). If it was their first, they stop with `AlreadySent`.

Values that are only nearly the same are not recognised. That is bug 55.

## The test

`TestUpdatesOfARoundThatWasVouchedForEnterNoSecondSum` in `lab/liar`,
`TestTheValuesOfAnAbandonedRoundGoToNoOtherEvenWithoutHolders` in `client`, and
`test_the_values_of_a_round_that_a_restore_has_lost_go_to_no_other` in `python/tests/test_trust.py`.

## What it cost

One small synced file for each round, and two more calls if values repeat. After an abandoned round a program must train
on before it submits. The loops always keep their last update beside the checkpoint, unencrypted.

## The attack

Not attacked yet.
