# Bug 214: A new replica deletes the pieces that it has just fetched

Status: mended.

## How it showed

Two of 50,000 new simulated seeds failed at 4643341e: 40830797 and 40842725. In each, a round had published, and could not retire because a replica was down.
Another node was given that replica's place, fetched a piece, and deleted it before it had a partial sum with it. The oracle was right, and has not changed.

It cost a new copy, and no data. The piece had just come from another node, and a round publishes only once two disks have its result. In both seeds the new replica had stored that result too.

## The cause

While a round waits for a dead replica, a node deletes its pieces once it has summed all its shards ([the rule](../../docs/deletions.md#at-a-node)).
It judged that by the ledger as it had been when the pass began, which can be seconds earlier, but it deleted all of the round's pieces that the disk had by then.
In the first seed the node had no shard in that old state, and in the second it had only the other one.
The node also went on believing that it held a piece that came during the pass, until a read of it failed.

The rule dates from 80d5410c. The changes for bugs 206, 210 and 212 did not cause this: the test below fails in the same way at a2b5247f, before all of them.

## The fix

The node judges by the newest state that it has, just before it deletes. From before that check until the files are gone, it takes no piece of that round.
So every piece that goes was stored before the check. A piece that is turned away is fetched again.

By reading, an old state does no such harm to the pass's other deletions. Those need a round that has retired or is gone, or a finished file, and a change of replicas undoes none of that.

## The test

`TestANewReplicaKeepsThePiecesThatItHasNotSummed` changes the replicas before the deletion, during its listing and during the removal. All three cases fail without the fix, and the last fails with the new check alone.
Both seeds now pass, and their events are the same as before up to the deletion. This has not been run on real processes.

## What it cost

A node that becomes a replica just while it deletes that round's pieces fetches some pieces twice. No format has changed.

## The attack

An independent check found no fault. All three cases of the test fail with the fix taken out. By reading, a write that began before the check stops the removal, and a later one is refused and tried again. Pieces are refused only during one removal.
On real processes, eight rounds each lost a replica before their last upload, and all were right and retired. None was seen waiting for its dead replica, so they do not show the race itself.
