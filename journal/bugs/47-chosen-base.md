# Bug 47: With key holders, two nodes and a bank read an update

Status: partly mended.

## How it showed

Two nodes showed every bank but one an average from which nothing could be learnt. The next sum was then that one bank's step.

## The cause

Nothing that a bank signed said which result it had trained from.

## The fix

A bank checks the manifest before the round against its own chain, and signs its hash into the header of its shares. Holders pledge for no set that names two hashes.
The bank refuses, as `stale`, an update whose base is older than that manifest, whatever its lag. A program that names no base is not protected.

## The tests

`TestWithHoldersBanksThatWereShownDifferentAveragesShareNoSum` and `TestHoldersOpenNoSetOfBanksWithDifferentHistories` in `lab/liar`; `TestWithHoldersAnUpdateFromAnOlderResultIsRefusedWhateverItsLag`.
`TestKeyHoldersHideAStepWhateverModelAllBanksTrainFrom` shows what is left, and is expected to fail.

## What it cost

Two more calls for each upload, and a new field in the header. With key holders `max_lag` has no effect, and the refusal says so.

## What is left, and why

Nodes can show *every* bank the same bad base, made so that only one bank's rows move it. The next sum is true, and is that bank's step.

A proof that the result is the true sum would stop the nodes from forging it. But it would not help. The attack needs a bank to read the sum, and that bank can
make the bad base the true average, with one upload of legal size. The test does just that, with honest nodes and holders. Nobody sees a single update, so nobody can
tell that upload from an honest one, and promise 6 requires the exact average. Whether a model lets only one bank learn depends on the banks' private rows, which the
system never sees. What is left are measures at the bank: to evaluate each base, and to add noise, which as a default would give up promise 6.
A tight norm limit or a small largest portion makes the shift smaller, and does not rule it out.

## The attack

By reading. The argument holds: its test has honest nodes, honest holders and a legal upload, so no check on nodes or holders can stop it.
A forged restore does not get round the mend, since the bank checks the orders' signatures. A true one does: banks that trained from a lost round all sign the backup's last result,
so two nodes that showed them different averages just before go unnoticed. To refuse those updates would stop loops that [must train on](../../docs/holders.md#after-an-abandoned-round).
This belongs to what is left, and takes the same two nodes and a restore as well.

With key holders, a loop that was left out advised raising `max_lag`, which could not help. Its warning and the refusal now say that no lag is allowed.
