# Bug 587: Four simulated runs of the final check fail

Status: the two deletions are fixed. The two waits are open.

The independent checker of the promises found them, among 90,000 seeds. None has been shown on real processes, and none lost an update.

In two, a node gave up a sound copy of a result just after a fault had struck another copy. In the other two, a round waited longer than the simulation allows. [The final check](../earlier-final-check.md#the-simulation) has each seed, its commit, and what is known of its cause.

## The deletions

Both broke one rule: a file goes only when three disks hold what replaces it, by answers that are as new as they can be.

- Seed 86010323: a node counted the copies of a moved result, and then spent 6 s reading one back. Now [the three replicas read it for the question](../main-path-as-a-whole.md#a-spare-copy-went-on-old-reads).
- Seed 86006124: to link a result to a partial sum replaced a sound file, on the strength of an earlier read of that sum. A sound file now stays.
- A third case of the same kind was found by reading. A node remembered for good that three nodes had held a retired round's result, and could delete its pieces and sums on that much later. Every deletion now asks again unless the answers came within the last second, and drops those of nodes that have restarted since. The remembered answer still tells a bank that it may delete its ciphertext.

A seed replays only at its commit, so `blobs/old_answers_test.go` has a test for each of the three.

## The waits

Both seeds were run again on the rebuilt main path, just before commit 5949ff59. They draw the same kinds of fault there, at other moments.

- Seed 584000280 still fails, and so did 97007993. Three nodes work, and one's disk takes up to 3 s for each half of each call. It is marked slow, but there is no spare, and two disks will do only while the third node is down. With a spare, its shards would move.
  Nothing is stuck. The first scenario gives the node memory for one sum, and the second gives it one worker, so it makes its shards' results one after another, at about 16 s each. To count such a node as down would give receipts from two disks where three are promised.
- Seeds 599000091 and 600000040 [are the same](../seeds-before-the-release.md#20000-seeds-from-100000001).
- Seed 86018777 passes, as do the two that deleted a copy. That shows little, and its old wait was never traced.

`TestThreeNodesKeepTheirPaceBesideAVerySlowDisk` is expected to fail.
