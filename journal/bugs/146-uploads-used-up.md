# Bug 146: After an outage of key holders, every bank is forbidden and the round never closes

Status: fixed.

## How it showed

An independent tester of the clients found it. Too many key holders were away while the banks went on training, and tried to upload now and then. From its ninth try on, each bank got `forbidden`.
That stayed so when the holders returned, so the round never had its quorum (§H4, §F3, §A4). Eight uploads that were cut short did the same to a round that needed that bank.

## The cause

A replica stored at most eight different uploads of a bank in a round, to protect its disk. It counted those that could not have had a receipt, and the count lasted as long as the round. A round without a quorum lasts for ever.

## The fix

- While too few holders are present and can write, a replica takes only four of a bank's uploads, and then says `unavailable`, with the holders' names. So four are left when they return, at the holders too.
- A round that is past its deadline takes two more after a minute, and again each time that the delay has doubled. Meanwhile it says `unavailable`. The limit goes by the round's age, so all replicas raise it together.

Deleting a bank's oldest pieces was rejected: it may hold their acks, and could get a receipt for pieces that nobody has.

## The tests

`TestAnOutageOfHoldersDoesNotUseUpABanksUploads`, in `lab/liar`, failed without the fix. `TestADelayedRoundTakesAFewMoreUploads` checks the limit of a delayed round, in memory only.
It was not at first seen to fail. It has since been run with that part of the fix taken out, and failed for each of its four delays.
No test has holders that are present and fail their probe; that was [tried by hand](#the-attack).

## What it cost

A bank that lies can store 30 uploads in a round that is a day late, where it could store 8. A bank that has used up a delayed round's uploads may wait as long again as the round has been delayed.

## The holders' own limit

The key holders had a limit of eight too. Without a screen that bounds only their memory, so they now take 32 shares of a bank, as nodes do in a round that is two days late.
A bank that lies can take four times the memory. `TestHoldersThatCannotSaveSharesDoNotUseUpABanksUploads` covers that.

With a `norm_limit` we first raised it too, and counted the sketches by themselves on disk, since we took the limit to guard only
[what nodes can learn](../../SECURITY.md#key-holders). `TestAnUploadHasOneChallengeAndOneSetOfMasks` then failed, and was right: each checked share also shows the bank a new challenge, which is one more chance to cheat the screen.
So a holder now takes 32 shares there too, and counts the eight challenges on its disk. From a bank's fifth upload on, a node draws the challenge only once a threshold have saved their shares.
`TestWithAScreenUnsavedSharesDoNotUseUpABanksUploads` failed before that. It costs a holder one more sync for each screened upload. Eight uploads that fail after their challenge still bar the bank, as the screen requires.

## The attack

Before that, an independent check played the tester's three banks, with two of four holders at fault. Each row is one run.

| the two holders | tries | once they were mended |
| --- | --- | --- |
| were stopped | 9 | the round published |
| were connected, and could write no file | 9 | the round published |
| could write their probe, and no share | 5 | the round published |
| could write their probe, and no share | 9 | **every bank was forbidden, and the round stayed open** |

By reading: a node goes by the holders that reach it. One that too few can reach takes only four of a bank's uploads, even if the other nodes see no outage.
