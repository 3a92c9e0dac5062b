# Bug 06: An override that loses writes publishes the round without them, or a second time

Status: partly mended.

## How it showed

Two of three machines published a round and were lost. After an override, the third published the same round without the last update. The difference between the two results was that bank's update.

## The cause

The override carried on with the survivor's open round. The runbook even advised deleting the note with which other nodes would have refused to sign.

## The fix

When the nodes that are gone or have lost their logs could have been a majority, the override does nothing without `--first-round`. With it, and before any other node can reach the new ledger, it leaves every model
as a restore does: the round under way is dropped, the numbers below the first are skipped, and no round opens until an operator signs `round resume`. Banks then hear `abandoned`.

A model that was added in the lost time has no trace in the ledger. When its order is put back or given again, it skips the same numbers. An override with a first round acts even if all the logs agree,
which is the runbook's answer when they are all old copies. Nothing is deleted by hand any more.

The nodes cannot know the highest round that was opened, so that number is the operator's word, as in a restore.

## What is left

An override without `--first-round` takes the survivors' disks for what they say. If one voter of three is gone, one has a disk that went back without a trace, and the third was behind, a published round opens again.
`TestAnOverrideBesideASilentlyOldDiskLosesNothing` shows this, and is expected to fail. It is [bug 7](07-evidence-of-a-loss.md) with a missing disk in place of an old one: the survivors are just as they would be if the round had never happened.

We considered demanding a first round at every override. That would drop the confirmed receipts of the open round each time, also in the usual case in which nothing is lost. So it is the operator's choice, and the runbook says when to make it.

## The tests

`TestAnOverrideDoesNotPublishARoundASecondTime`, `TestAnOverrideThatMayLoseWritesGivesUpTheRoundsInDoubt` and the runbook's three scripts for an override in `lab/fault`, and `TestOverrideLeadsToNoSecondSumOfARound` in `lab/liar`.

## The cost

The round under way is lost in every model, even if it happened to be whole, and the operator has one more command for each model.

## The attack

An independent check ran the case under "What is left", which had been stated and not tested. It read how rounds are skipped in added models, in a model without a head, and after two overrides with no resumption between, and found nothing more.
