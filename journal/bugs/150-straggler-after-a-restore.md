# Bug 150: After a restore, a straggler waited for the round that needed it

Status: mended.

## How it showed

An independent tester of the clients found it. A bank was still training from round 1 when round 2 published, and the cluster was then restored from a backup with round 2.
The bank's update was rightly refused as stale. It then waited for round 100 to publish, and round 100 waited for it.

## The cause

The loop learns that it is behind from `latest_published`, which is 0 after a restore. A task of Flower or FLARE read the same field, and so loaded whichever
older round its server named.

There was a second trap. A bank that has been told that a round has published accepts no earlier one as the latest. If a restore then lost that round, it waited too.

## The fix

Both places now use the backup's last round after a restore.

If the cluster says that it was restored to before the round that a bank expects, the bank asks for that round. Only if an operator has signed that it is given up
does the bank stop expecting it. It then offers the update that it has again, as after an abandoned round, and does not train from the same base a second time. The client
still refuses values that went to a lost round ([bug 128](128-failed-fetch-frees-values.md)).

The banks of the simulation with liars know nothing of restores, so they do not have this change.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`:

- `test_a_straggler_goes_on_from_the_backups_last_round` and `test_a_straggler_does_not_wait_for_the_round_that_overtook_it_once_that_is_lost` fail without the fix.

## What it cost

One more call, and only when a bank expects a later round than the backup's. A node that lies about a restore can make that call a whole download.

## The attack

An independent check ran the tester's case again, and also with an override, with key holders, with `max_lag`, with abandoned rounds before the backup, and with other
banks that had fetched a lost round. The straggler went on in each. It still waited for ever if the cluster was lost while it fetched the latest round, which is
[bug 165](165-restore-during-a-fetch-of-the-latest.md).

By reading only, it found no way to get one update into two sums. A node can make a bank stop expecting a round that was truly abandoned. The bank then offers the same
update again, and the client checks that against its own notes, as it does any other.
