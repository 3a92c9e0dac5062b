# Bug 110: With one of three nodes dead and slow rounds, disks of the planned size can still fill

Status: mended.

## How it showed

`TestRoundsOutlastTheRetentionOnRealDisksOfThePlannedSizeWithANodeDead` failed once in three runs, with the race detector on overloaded cores, where a round took about 10 s.
Both disks were full for a moment in round 12, and for three minutes in round 13, which never published. The test has 2 MB in place of the plan's fixed 1.5 GB.

## The cause

We ran it twice on one core, and listed a node's files every second. One run stopped in round 13 again. The pieces of round 1 were still on the disk, and no round had spare partial sums.

The test kills its node just after round 1. If that round has retired by then, the others may not yet have asked the node whether it holds the result, as the mend of
[bug 15](15-result-lost-though-banks-could-mend-it.md) has them do. They then kept the pieces until the round expired, which takes the very round for which there was no room.
The mend of [bug 56](56-disks-fill-with-a-node-down.md) covered only rounds that had not retired. Slow rounds only made that moment easier to hit.

Reading found a second way. A slow node becomes the standby, and the round lists it as replaced. If another node then died, bug 56's mend spared that round's pieces on the slow one, although it had summed them all.

## The fix

A node deletes a retired round's pieces without the others' word if its own disk has every shard of the result that two nodes have vouched for. Its partial sums stay.
And a node that is listed as replaced is treated like any other if it is still a replica of every shard. Either way, each piece that goes is in a vouched or agreed sum on the same disk.

## The tests

`TestAnUnconfirmedRetirementDoesNotFillDisksOfThePlannedSize` and `TestANodeThatWasSlowDeletesThePiecesOfARoundThatCannotRetire` fail every time without their fixes.
The second then loses the other two disks, and reads both rounds. The test that first showed the bug is unchanged. It passed four runs of four with the fixes, two to a core, with the race detector.

## The cost

As for bug 56: if such a round loses its result and its sums on both disks, it needs the banks' ciphertext.

## The attack

An independent check lost nothing, could not fill the disks with a dead node, and changed none of the program.

- **Real disks.** It played the 16 rounds three times at once, with the race detector on overloaded cores, where a round took up to 26 s. All three passed. In the two whose files it read through, no piece or spare sum outlasted the next round,
  and all three ended with 3.5 MB free. Less the reserve, a round's pieces and the room for its sums, that leaves about 0.5 MB, or four updates.
  By reading, two writes of one piece at the same moment both take room until the round publishes, so enough of those could still stop that test. They were not seen to.
- **In memory.** The third node dies at eight moments from a round's close to its retirement, and in half of the cases another restarts. The pieces go. Then two disks are wiped, and both rounds are read.
  `TestPiecesGoAndOneDiskIsEnoughWheneverTheThirdNodeDies` fails without the first fix. With four and six nodes, a spare takes the dead node's place, and the pieces go too.
- **By reading.** A forged retirement or placement cannot make the first fix delete pieces from a disk that lacks the vouched result, and an old disk keeps them until it has fetched that. The banks keep their ciphertext meanwhile.

With more than three nodes, no disk need have a whole result. A replica that stays up but never says what it holds then keeps the pieces on the others' disks, which was seen with four and six nodes.
That could stop the rounds, until [bug 420](420-a-cut-keeps-retired-pieces.md) was fixed.

A second check looked for what could use up that test's 0.5 MB. Two writes of one piece are now one ([bug 125](125-a-piece-is-written-twice.md)).
It played the test twice with the race detector on overloaded cores, and six times while it paused one or both of the nodes, for up to 4 s or up to 7 s, and 7 to 30 times in a run. All eight passed, three of them before that mend.
One more run was spoilt at its start, by pausing the command that makes a node's data folder. In the paused runs the files were listed five times a second, and no round's pieces took more room than one write of each.
In the three whose sums were counted too, no round kept a spare one. That does not prove that the test cannot fail. By reading, the check found no way for the earlier deletion to take a piece that is in no vouched or agreed sum on that disk.
It did not run the case of the replica that never says what it holds.
