# Bug 249: A node overwrites its damaged notes, and says that it is well

Status: mended.

## How it showed

With one byte changed in `store/witnessed` and `store/vouched`, a node started, was ready, raised no alert, and overwrote both.
It had forgotten which receipts it had confirmed and what it had signed. With a forged or old ledger it would have signed against them.

## The fix

It keeps the files, reports them, and confirms and signs nothing until two other nodes have made up for them. [The decision](../damaged-notes.md) lists each note.

## The tests

`internal/node/witness/relearn_test.go`, and with real processes `TestANodeWithDamagedNotesSaysSoAndHealsOnceItHearsTheOthers` in `lab/liar`.
They replace `TestANodeWhoseCommitmentHasRottedSaysSoAndCarriesOn`, which asked for the old behaviour.
