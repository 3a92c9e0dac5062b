# Bug 419: A site that is away fills the disks for good

Status: fixed.

An independent tester of storage found it (storage 1).

A lost site's results moved to the others, and took the room of the open round. Each full node was marked down, which moved its results onto the next. Only a publication frees room, so the rounds never came back.

## The fix

- A moved result leaves room for the open round's sums and eight banks' pieces.
- Retired rounds stay on a node that is only full.
- `plan` allows for a lost site's placement, and for the file's retention.
- While some nodes of a returning site are still down, the others get only their own share of each retired round. The first used to get twice that.
- A former replica deletes a result once three others say that they hold it, and one has sent it back.

The simulation refused a first form of that deletion. Its check said that no result may go before its round does, which was the design until then, so it refused every such deletion whatever the evidence.
It now allows one only at a former replica of a retired round, while three other disks have the result or lost it to a fault. Beside a node that lies, two honest disks must have it, as for pieces.

The deletion had two faults of its own, found by reading. It rested on the three nodes' word alone, though each speaks of its last read. And a forged record of the round could name other files than the manifest does,
so that two nodes could each delete on the other's word.

## The tests

`TestARetiredRoundStaysOnANodeThatIsOnlyFull`, `TestAResultThatHasMovedIsDeletedOnlyWithTheEvidence` and `TestEachNodeOfASiteThatReturnsGetsItsOwnShareOfARetiredRound`.

## The cost

On tight disks an old result may stay on two of them. A result that moves crosses the network once more, and leaves no fourth copy behind.
A compromised node that forges a move to itself, and says that it holds the result, can leave it on two honest disks.
While a node of a returning site stays down and is not drained, its share of the retired rounds stays in the other two sites.

## The attack

An independent tester cut a site off in one direction. Retired results then moved back and forth, and were copied and deleted 575 times in 140 s. There were always three copies.
A node that has deleted a round's results once now does so again only when its placement has stayed the same for two minutes (`TestAResultThatMovesBackAndForthStaysUntilThatHasEnded`).
With that, the tester's script counted 104 deletions, and none after the first 40 s. The marks still flap, since that site's nodes clear each other's.
