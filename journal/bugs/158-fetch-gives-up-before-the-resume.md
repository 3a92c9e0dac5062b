# Bug 158: A fetch gives up at once between a restore and the resume

Status: mended.

## How it showed

The independent check of the promises found it. After a restore, and before `round resume`, a fetch of a round in the gap failed with `unavailable` after 0.1 s, whatever its `--retry-for`. Nothing was lost.

## The cause

The nodes call that round abandoned, and no operator has signed for that yet, so the bank rightly does not believe them. But it made that check after its retries had ended.

## The fix

`CheckAbandoned` counts such an answer as an outage, and fetches again until the bank's patience is used up. As in any outage, a longer `--wait` does not extend that.

## The tests

`TestAFetchKeepsTryingUntilAnOperatorHasSignedForItsRound` in `client` fails without the fix. The case that first showed the bug now tries for its 10 s.
`TestNodeCannotPassARoundOffAsAbandoned` and `restore.txtar` relied on the early answer. They now give that one fetch a patience of 5 s, and expect the same answer.

## What it cost

If a node keeps lying that a round is abandoned, the bank reports that only when its patience is over, by default after a minute.

## The attack

An independent check found no fault. On real processes, four fetches that began before the resume outlived a kill of every node. Within a second of the resume, three said `abandoned`, and `fetch --restored` gave its round.
With `--retry-for 0s` a fetch still ends at once. With `--retry-for 2s --wait 12s` it ends after 2 s, as it does when every node is down.

It searched the tests and loops for others that expect the early answer, and found none. The Python tests of restores, the guide's restore, the campaigns with a restore, an override and a lying node, and the short simulation of liars pass.
The new test fails without the fix. [The two changed tests](../checked-tests/patience-and-keys.md) are as strict.

By reading only: the patience runs from the first such answer. So a second lie, late in a long `--wait`, ends the fetch at once, as the first one used to.
