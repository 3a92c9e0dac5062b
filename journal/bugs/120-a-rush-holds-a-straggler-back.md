# Bug 120: At overloaded nodes, a rush of small updates holds back a straggler that began first

Status: mended.

## How it showed

An independent check [looked for a load that overloads the nodes on any machine](../promise-checks.md#why-harrowgate-never-said-overloaded). Five nodes had 60 banks, with 2.3 MB each and a deadline of 17 s.
Five stragglers, whose links needed 6 s, began first. The other banks began a second later. The nodes were slowed until the deadline, and no longer. Each row is one run, on a heavily loaded machine.

| what slowed the nodes | the stragglers | closed after |
| --- | --- | --- |
| their links to each other could carry about 35 updates in the time | all five got `round_closed` | 19.0 s |
| the same, and they ran for a fifth of the time | all five got `round_closed` | 19.7 s |
| they shared one core, for a fifth of the time | two got `round_closed`, and three had receipts at 18 to 19 s | 18.7 s |
| those links, and the stragglers did not declare their speed | all had receipts, at 19 to 20 s | 19.5 s |
| those links, but the other banks came after 10 s | all had receipts by 10 s | 19.0 s |

So only in the last run was any straggler through by the deadline. In the second and third, which counted that, **no bank at all had finished by then**, though all 60 had begun to send. Every round closed late, on reaching its quorum of 20.
That breaks §Q10: a burst does not starve the deadline, and a straggler is not held back. It costs time and a place in a round. The nodes did say `overloaded`, every sum was right, and every receipt was in its manifest.

## The cause

The gate's pauses grow with the size of an update. So a rush of small ones is through before its load shows, and after that only the nodes' turns order the work.
A straggler's piece gets the next free turn. But a node has 16 turns however slow it is, and the piece then waits for the work of the other 15, which belong to later banks. At a slow node that takes seconds, for each piece anew.

The test shows that this is enough. It may not be all: in the first three runs the stragglers also sent 120 to 175% of their update, where 116% is usual, and why was not looked into.
By reading, the declared speed makes no difference at this size, so the fourth run may differ from the first only by chance.

Larger updates and longer deadlines should suffer less. At 14 MB and 32 s, an earlier overloaded round of 300 banks had all five stragglers. Where the limit lies was not measured.

## The test

`TestARushAtASlowNodeDoesNotHoldBackAStragglerThatBeganFirst`, in `internal/node/admission`, has the real door and turns, and a model of the banks and of one node's link.
The straggler is in time by itself, and late beside 20 later banks. Before the fix it failed 1,000 times of 1,000. Its link carries three updates in the time; with six, it failed only 21 times of 300.

With real processes, the case `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` of `lab/promises` shows it. That case can pass if the quorum is late, as in the fourth run.

## The fix

[The door](../door.md) lets in only as many uploads as the node's measured times allow, whatever their size. Turns start few and follow those times too, and a piece on
the bank's own link takes none. Third copies now have a budget.

Before that, three fixes were built and tried on the real case, and none was kept. The machine was heavily loaded. Without any of them, one more run left a straggler out, and the
other four had their receipts at 19 to 20 s.

| what was built | the test | the real case, whose deadline is 17 s |
| --- | --- | --- |
| 1. A turn fewer after each piece whose work takes a sixteenth of the deadline, and a turn more after each other | still failed now and then | receipts at 17 to 22 s in three runs, and one straggler left out |
| 2. An idle node that sees a slow sender stores and copies only 2 pieces at once, the earliest ticket first, and more as they prove quick | failed 62 times of 1,000 | receipts at 14 to 18 s in two runs |
| 3. As 2, but a waiting piece goes ahead only if the others are stuck, and a crowded node believes at once that copies are slow | passed 1,000 times of 1,000 | receipts at 13 to 20 s in three runs, and nobody left out |

A trace of each piece showed two more things about the cause.

- **To react to slow pieces is too late.** A node gives out its 16 turns within a second of the rush, and those pieces then take about 10 s. That is why the first attempt failed.
- **Third copies add to the load.** A copy counts as late after 1 s, or after three times the usual time of another node. That average starts low and rises slowly, so in a rush nearly every copy
  is late, and is sent to the third replica too. With the second attempt and 10 s in place of that 1 s, the stragglers had their receipts at 10 to 15 s in two runs. But a slow replica needs the 1 s.

The third attempt was not kept, for three reasons. In one run of three, four stragglers were still after the deadline. In the test's model, a straggler that began only 50 ms before the rush could still be late.
And it did badly in another case, with 24 banks of 4 MB, eight of them on slow links, where the nodes' links to each other fell to 700 kB/s after 8 s. In one run a slow bank missed the deadline of 80 s.
**In the other, no bank had finished after ten minutes:** the nodes kept taking each other for stopped, and gave up every copy. Without the attempt, three such runs ended within 72 s, with every bank.
Whether the attempt caused that standstill is not known. The code of that time reached such a standstill too, behind narrower links. That is [bug 137](137-nodes-behind-narrow-links.md).

## The attack

Not attacked yet.
