# Bug 60: A key holder that misses 64 openings refuses every later round

Status: mended.

## How it showed

A holder that was always a little slow, or every holder after 64 abandoned rounds, refused all uploads until somebody deleted files. It also kept all those rounds in memory.

## The cause

A holder deleted old shares only when it gave out a sum, and nodes asked only the quick ones for that. At 64 rounds it refused new ones, and so could never give one out.

## The fix

Nodes show the pledges to late holders too. A holder that starts a round deletes those that are behind four later ones with a quorum. From 64 rounds of a model on, it also deletes
any whose banks all have shares in 32 later ones. The limit is now for each bank. Simply dropping the oldest round would have let a bank and a node push out the real one.

## The tests

`TestAHolderThatOpensNoRoundStillTakesNewOnes`, `TestAHolderKeepsOnlyAFewRoundsThatHaveAQuorum`, `TestAHolderKeepsOnlySoManyRounds` and `TestAHolderThatIsTooSlowToPledgeIsShownThePledges`.

## What it cost

One more call to each late holder.

## The attack

The three tests in `holder` were run with the deletion or the limit taken out, and fail.

**Found, and mended:** the records of pledges and of ended rounds grew by 8 kB a round for ever. At 512 pledges of a model, a holder now keeps the last 256. It first syncs a mark, and takes no part in any round before it.
`TestAHoldersRecordsOfOldRoundsGoAndItStillPledgesOnlyOnce` fails without that. The cost is that a holder whose mark rots needs new keys. A second check read this further mend for a second pledge in a round whose record has gone, and found none: the mark is durable before any record goes, and is read again after each pledge. It ran nothing for it.
A run of thousands of rounds was not made.
