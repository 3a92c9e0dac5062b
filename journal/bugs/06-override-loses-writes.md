# Bug 06: An override that loses writes publishes the round without them, or a second time

Status: mended.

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

A disk can also go back without a trace. With one voter of three gone, one such disk and a third voter that was behind, the survivors are just as they would be if a round had never happened, and
the override used to open it again. So it now does nothing either when the voters that are gone or have lost their logs, and any one more, could have been a majority.
The same holds if as many nodes are gone, with or without a vote, as make a majority. Then `--first-round` is always safe. But it drops the confirmed receipts of the open round, also in the usual case in which nothing is lost. Only the operator can know that no disk was put back,
and may say so with `--disks-are-current`, which keeps them all. Like the first round, that is taken on trust. Two silently old disks beside one gone voter of five are [bug 7](07-evidence-of-a-loss.md).

## The tests

`TestAnOverrideDoesNotPublishARoundASecondTime`, `TestAnOverrideThatMayLoseWritesGivesUpTheRoundsInDoubt` and the runbook's three scripts for an override in `lab/fault`, and `TestOverrideLeadsToNoSecondSumOfARound` in `lab/liar`.
For the old disk: `TestAnOverrideBesideASilentlyOldDiskLosesNothing`, `TestWhenANodeOverrides` and the simulation's `TestDisasters`.

## The cost

The round under way is lost in every model, even if it happened to be whole, and the operator has one more command for each model. With three voters, an override needs one of the two flags.

## The attack

An independent check ran the case of the old disk, which had been stated and not tested. It read how rounds are skipped in added models, in a model without a head, and after two overrides with no resumption between, and found nothing more.

A second check read the rule for the old disk with one to five voters, with votes that were moving, with gone nodes that had no vote, and with the flag on only some of the nodes. It found no override that loses a write
through one old disk without an operator's word. It ran the overrides of `lab/fault` again, and tried no new attack on running nodes.

## Two lost voters of three

This fix gave up the open round even if the third voter had all of it, against promise 11. That is K2 in the list of known bugs. [A receipt now waits for a third log](../third-log.md), and `--missed-nothing` keeps the round.
`TestTwoLostDisksOfThreeCostNoRoundThatTheThirdHasWhole` was expected to fail. It now gives that word, and passes. Three scripts `two-disks-*` in `TestRecovery` destroy real disks as `submit` returns.
