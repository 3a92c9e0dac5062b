# Bug 149: After a restore from a backup with no round, training could never start

Status: mended.

## How it showed

An independent tester of the clients found it. A cluster was restored from a backup that was made before its first round published. Every loop waited for ever
with `the latest round is unknown until a new one publishes`. [Bug 58](58-training-after-a-restore.md) was mended only for a backup that has a round.

## The cause

`Status.restored_from` was 0 both for a cluster that was not restored and for one whose backup has no round.

## The fix

`Status` has `latest_unknown`. If that is set and no round has a manifest, the loops call `fetch --restored` with no round. The client checks that an
operator has signed that every round which the bank has fetched is lost, and then answers `not_published`. The bank trains on from its last update, or
from the initial weights if it has none. A running program keeps the model that it has.

One node can tell this story to a bank that has fetched nothing. It could already say that no round has published, and the bank's signed claim keeps
such an update out of any later sum.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`:

- `test_training_starts_after_a_restore_from_a_backup_with_no_round` and `test_a_running_program_keeps_its_model_when_a_restore_loses_every_round` fail without the fix.
- `test_one_nodes_word_of_a_restore_does_not_start_the_training_again` shows that a bank which knows of a round needs an operator's signature.

A model that was added just before the backup, and an override before the first round, were run by hand. No test has them.

## What it cost

The first round after such a restore may average banks that trained in lost rounds with banks that start from the initial weights.

## The attack

An independent check ran the tester's case again. It also ran a model that was added before the backup, one that was added after the restore, an override before the first
round, key holders, and real jobs of Flower and FLARE. Training went on in each.

With key holders, a bank that starts from the initial weights is not summed with banks that trained in lost rounds. The round stays closed, and the operator's status names that bank.

It found two faults. A lying node could set a bank that had only its head back to the initial weights ([bug 166](166-one-nodes-word-of-an-empty-backup.md)). With FedAdam,
a bank did not really go on from its last update ([bug 168](168-fedadam-after-a-restore.md)). A bank that still had its notes refused the same lie.
