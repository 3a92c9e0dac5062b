# Bug 146: After an outage of key holders, every bank is forbidden and the round never closes

Status: mended.

## How it showed

An independent tester of the clients found it. Too many key holders were away while the banks went on training, and tried to upload now and then. From its ninth try on, each bank got `forbidden`.
That stayed so when the holders returned, so the round never had its quorum (§H4, §F3, §A4). Eight uploads that were cut short did the same to a round that needed that bank.

## The cause

A replica stored at most eight different uploads of a bank in a round, to protect its disk. It counted those that could not have had a receipt, and the count lasted as long as the round. A round without a quorum lasts for ever.

## The fix

- While too few holders are present and can write, a replica takes only four of a bank's uploads, and then says `unavailable`, with the holders' names. So four are left when they return, at the holders too.
- A round that is past its deadline takes two more after a minute, and again each time that the delay has doubled. Meanwhile it says `unavailable`. The limit goes by the round's age, so all replicas raise it together.

Deleting a bank's oldest pieces was rejected: it may hold their acks, and could get a receipt for pieces that nobody has.

The holders' own limit of eight is unchanged, since it bounds a cheat's chances. A bank can still reach it if eight of its uploads fail after their shares were checked, while enough holders seem well. If the round needs that bank, an operator must abandon it.

## The tests

`TestAnOutageOfHoldersDoesNotUseUpABanksUploads`, in `lab/liar`, failed without the fix. `TestADelayedRoundTakesAFewMoreUploads` checks the limit of a delayed round, in memory only.
No test has holders that are present and cannot write.

## What it cost

A bank that lies can store 30 uploads in a round that is a day late, where it could store 8. A bank that has used up a delayed round's uploads may wait as long again as the round has been delayed.

## The attack

None yet.
