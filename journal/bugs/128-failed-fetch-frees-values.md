# Bug 128: A fetch that failed frees values for a second sum

Status: mended.

## How it showed

Lying nodes filed a bank's update, and told it that the round had closed. Its `fetch` of that round got the manifest, and then failed because no node gave a shard.
So its program had every reason to think that the update was in no sum. It submitted the same values to the next round, and the bank signed them.
If all banks but one do that, the difference of the two sums is that one's update, also with key holders. We showed the second signature, and did not subtract the sums.
An update that names its base, as those of the training loops do, was guarded by [bug 43](43-one-update-in-two-sums.md)'s notes.

## The cause

[Bug 54](54-fork-around-an-abandoned-round.md)'s mend lets values go to another round once the caller has fetched the first, since it can then see that they are in it.
It took the note of the manifest for that, which a fetch writes before its download.

## The fix

A fetch that is about to succeed writes a note of its own, in the state's folder `delivered`, and only that one counts.

## The test

`TestAFetchThatFailedDoesNotFreeValuesForASecondSum` in `client`, which failed before.

## What it cost

One more small synced file for each round to which the bank has sent an update. A round that was fetched before the upgrade counts as not fetched, so its values go to another only if the bank has its receipt.

## The attack

An independent check found another way, and ran it. After the failed fetch, a node says that the cluster was restored to an earlier round. `FetchRestored` then fetches each later round that the bank has seen, to learn whether it is lost,
and throws the result away. That counted as delivered, and the bank signed the same values again. Now only a result that is returned counts. `TestARoundThatTheCallerWasNotGivenFreesNoValues` failed before.
By reading, a node could also hold a fetch up for 30 s or more after the note, until its caller gave up. The note now comes last.

The command wrote its output after the note. If that write failed, or the command was killed just then, the round still counted as delivered. That is [mended too](#the-commands-output).

It read the training loops and the statistics for honest work that the mend would stop, and found none: the loops train on, and later sums of statistics have other noise in each round.

A second check attacked these mends by reading, and found no fault. Only `Fetch` writes the note, after all else has succeeded. A note that is missing can only have values refused.

## The command's output

The command now writes its output first, and the note only if that has succeeded. For that the Go client has one more option, `Deliver`. If the note then cannot be written, the command fails although its output is there.
`fetch-that-cannot-write.txtar` in `cmd/sealedsum/testdata` failed before. No client can know whether a program went on to read a result that it was given.

An independent check ran the command into a full device, a missing folder, a pipe that was closed, and a pipe that nobody read until the command was killed. None left a note, and the next fetch that succeeded did.
With `--restored`, it tried the full device and a file, with the same results. The test fails if the note comes first.
