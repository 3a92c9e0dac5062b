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
on before it submits. The loops always keep their last update beside the checkpoint. Encrypting it takes one more
command and one pass of SHAKE-256 in each round. A bank that gets new private keys cannot read it, and does without.

## The attack

An independent check took the fix out, and both Go tests failed. It tried an override, which held:
`test_the_values_of_a_round_that_an_override_gives_up_go_to_no_other`. It also restored a cluster under a loop that was
waiting for a lost round, and under tasks whose server named one. None waited for ever.

The fix had broken another promise: that no update is written to a file unencrypted unless there are key holders. The
last update is now always encrypted, under a key derived from the bank's own private key (`_last_update.py`).
`test_the_last_update_is_kept_only_encrypted` was seen to fail without that. A second check read this further mend, and found no fault: each write has a fresh nonce, and the MAC is checked before anything is decrypted. It ran nothing for it.
