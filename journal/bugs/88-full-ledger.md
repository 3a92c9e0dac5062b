# Bug 88: A ledger at its quota cannot be emptied

Status: mended.

## How it showed

It was found by reading. At its quota etcd refuses every transaction that puts something, and retiring, expiring and abandoning a round all do.

## The cause

Receipts stay until their round retires, which takes three replicas. With a node down, many banks and many retained rounds, nothing bounded them below the quota.

## The fix

No round opens while the receipts of older rounds that have not retired may take over 512 MiB in the first model, or a seventh of that in each added one. All together that is half of etcd's default quota,
and a quarter of the embedded ledger's. It goes by an estimate of 2 KiB and the hashes for each receipt, and leaves out the latest round and the one under way. The status says why no round opens, and what to do.

## The tests

`TestNoRoundOpensWhileUnretiredRoundsWouldFillTheLedger` in `internal/node/rules`. No test fills a real ledger of 4 GiB.

## The cost

With 30,000 banks and no third replica, the rounds wait after about ten, unless fewer are retained. With 300 banks it takes several hundred.

## The attack

By reading only: an operator's `round open` obeys the bound too. The bound is an estimate, and a lying node can still fill the ledger. No real ledger was filled.

## The wait that the fix caused

An independent reader of the known failures counted that cost as a bug, since rounds must go on with two replicas. Now the oldest round retires on two disks, if fewer than three nodes work and the receipts have reached the bound.
That only takes its receipts out of the ledger. A node never took a retirement on the ledger's word, so the partial sums and the banks' ciphertext stay until three nodes hold the result.

The test is `TestARoundRetiresOnTwoDisksOnlyIfNoThirdNodeWorksAndTheLedgerWouldFill`. It was not run on real nodes, where it takes about 250,000 receipts.
