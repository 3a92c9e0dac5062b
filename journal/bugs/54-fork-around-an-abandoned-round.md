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
command in each round, and a few copies of the update in memory. A bank that gets new private keys cannot read it, and does without.

## The attack

An independent check took the fix out, and both Go tests failed. It tried an override, which held:
`test_the_values_of_a_round_that_an_override_gives_up_go_to_no_other`. It also restored a cluster under a loop that was
waiting for a lost round, and under tasks whose server named one. None waited for ever.

The fix had broken another promise: that no update is written to a file unencrypted unless there are key holders. The
last update is now always encrypted, under a key derived from the bank's own private key (`_last_update.py`).
`test_the_last_update_is_kept_only_encrypted` was seen to fail without that. A second check read this further mend, and found no fault: each write has a fresh nonce, and the MAC is checked before anything is decrypted. It ran nothing for it.

That cipher was home-made, from SHAKE-256 and HMAC, against the project's own rule. The executable now encrypts the file with AES-256-GCM from Go's standard library
(`cmd/sealedsum/state_cipher.go`), and Python no longer sees the key. A file of the home-made cipher is not read. The same test covers this.

A third check ran that command. It refuses a file that is cut short, one of another kit or purpose, and a kit that it cannot unlock. So it gives nothing to somebody who could not read the kit's key anyway.
Killed while it works, it leaves the old file as it was, and the call raises `Unavailable`. An update of 100 million values went through it and back, in about 6 s each way on a busy machine, with at most 1.6 GB in either process.

That change had stopped deleting the unencrypted file that earlier versions kept, so a bank that upgraded would have had an update in the clear on its disk for good. That file is read and then deleted again.
`test_a_last_update_that_an_earlier_version_kept_in_the_clear_is_used_and_then_deleted` failed without that.

A fourth check ran that mend with an old file that is damaged, and with both files, as a crash between the two steps leaves them. The first gives the error that the loops do without, the encrypted file wins in the second, and the next write
deletes the old file in both. By reading, it stays until the bank next trains that model, so a bank that has finished with one should delete its `.last-update.safetensors`.

[The eighth attack](../eighth-attack.md) held one call of `Submit` up until a second had sent the same values to the next round. Both signed, since each had read the notes before either wrote one.
A call now reads them again before and after it writes its own, and is refused as `stale` if there is a new one. `TestTwoCallsAtOnceDoNotSignTheSameValuesForTwoRounds` in `client` failed before.
Another check read that mend, and found no order in which both calls sign, also when a third replaces one's note. Both may be refused. The bank must then train on, as after an abandoned round.

A later check found two more ways to a second sum, by running them: [bug 128](128-failed-fetch-frees-values.md) and [bug 129](129-lost-round-passes-for-published.md).
