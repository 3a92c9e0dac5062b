# Bug 139: One bank stops a round by naming a lost result

Status: partly fixed.

## How it showed

An independent check of [bug 47](47-chosen-base.md#after-a-restore)'s mend asked whether a bank could misuse it. With key holders, a node passed an upload whose header named a lost result, in a cluster
that was never restored. Holders unmask no set whose banks differ in that. So one bank could stop every round, and each time an operator would have to abandon it.

## The cause

A node checked the other fields of the header that holders judge a set by, and not `lost`.

## The fix

A node refuses, as `stale`, a lost result whose round is not between the previous round and the first round after the last restore. Without a restore, and once a round has published after one, there is no such round.

## The tests

`TestABankCannotStopARoundByNamingAResultThatNoRestoreLost` in `internal/node/relay` fails without the fix.
`TestABankThatStopsTheFirstRoundAfterARestoreIsNamed` in `lab/liar` shows what is left, and `TestABankThatNamesAnotherHistoryStopsNoRound` is expected to fail.

## What it cost

Nothing. An honest bank names only such rounds.

## What is left, and why

Until a round has published after a restore, a bank can say that it trained from another result than the rest. The round then waits until an operator suspends that bank, which the status names, and abandons it.
If the bank invents a hash for the others' round, the status names it and one honest bank.

The victim of bug 47 sends the very same header, so holders must refuse both. The round cannot go on without that bank, since it has a receipt.
A node would have to refuse the receipt, and so choose a side before it knows which side is a quorum. The restored cluster knows nothing of the lost rounds to choose by.
An operator could name the lost result in the order to resume, and nodes could refuse every other. We chose not to build that. The operator could learn that result only from the banks, so a liar would misinform the operator instead, and a wrong answer would shut out the honest ones.
The liar gains one abandoned round after a restore, and is named for it. Without a screen it can spoil any round, unnamed.

## The attack

An independent check looked for an honest bank that the fix refuses, and found none.

By reading: a bank names only a round after the previous one, and only if a signed order to resume says that it was lost. That is below the order's first round, which a node knows from the same orders, whatever the ledger's head says.
This holds for an added model, an override and a second restore, as long as each has a higher first round than all before it, as the guide asks.

By running: `TestRestore` in `lab/guides` passes. It has key holders and two models, and its banks have fetched rounds that the restore loses.

## Why no fix keeps the other promises

Take a round after a restore whose first upload is from bank A, with history `a`. In one run all the other banks have `a` too, and send only once A has its receipt, as a program does that submits for one bank after another.
In a second, A lies, and they have `b`. Until A's receipt the nodes see the same in both, so they must give it. In the second run the round must then have A (promise 2) and a quorum, and so two histories, which the holders must not unmask (bug 47).
So it cannot publish, and only an operator may give up a receipt.
