# Bug 05: An override discards a voter that is only slow, or acts months later

Status: mended.

## How it showed

An operator overrode on one survivor, and started the other 12 s later. Its newer log was thrown away, and a published round with it. An override that was given to a running node did nothing then,
and split the cluster at a later start when the network was late.

## The cause

An override waited 5 s for anybody, and went on without all the rest. Its note stayed on the disk until some start found it.

## The fix

The operator names the nodes that are gone, and the override waits for all the others. It is refused while the node runs, and without names or a first round. Its note counts for one start, within an hour,
so it cannot come back with an old disk either. It is dropped as soon as the node finds a ledger with a leader. While one node is about to override, the others start no ledger beside it.

## The tests

`TestAnOverrideKeepsWhatAVoterThatStartsLaterHolds` and `TestAnOverrideThatWasNeverNeededDoesNothingLater` in `lab/fault`, `TestWhenANodeOverrides` and `TestAnOverrideCountsForOneStartWithinTheHour`.

## The cost

One flag. An override must be given again if the node restarts before it has acted.

## The attack

An independent check read the note's life and the conditions for acting, and found no way to an override that acts twice, or beside a voter that was not named. An override that has been read at a start has no time limit:
it acts when the last awaited node answers, unless the ledger has a leader by then. The test of the late voter had lost its check of receipts, which is back and passes.
