# Changes just before the release

A model that wrote none of the product read these changes, which came after ed4ec82b. It ran only what a verdict says that it ran.
[The earlier testers' scripts](../testers-scripts-before-the-release.md) then ran on real processes with all but the last change to the product.

## The product

| change | verdict |
| --- | --- |
| cfaa0b7a, a read that a failure or a deletion has overtaken | Sound. It left one case, in which a draft was deleted on such a read. a5a1bd8b ends that |
| c524cf1a, a disk that hangs in a link, a listing or a removal | Sound. A listing that ends cannot hide reads that hang |
| dab2abd0, which nodes keep a laggard at work | Sound. It can only set more laggards aside, and only while they can be spared |
| 7e0047e2, deletions wait for the log | Sound, and 48 runs on real processes passed. With three voters, one whose log is slow can now pause a shard's sum for up to 2 s at each step |
| 2368a9b4, a new key passes over a spoilt model | It took one node's word that the model refuses the operator. Since 6b79d0dd it needs the order itself to be refused. As before, a node that denies the open round can have the key go ahead of it |
| 6e53ea0a, the helper of a group that has lost a site | Sound. At first a quick node could have stood by for ten groups, and the weight of that work was raised. `sealedsum plan` sizes no disk for several groups' sums |
| 82830e82, a bank whose queue's node is silent | Sound. It only asks other nodes sooner, and still needs two to agree |
| 984bfcb9, integers that are repeated as their sum publishes | Sound. It adds no stall, since an earlier round that stays unpublished was refused already |
| 51207cb7, the queue at a slow disk | **Its first version had a trap.** After eight lone writes, a quick disk with 50 ms of latency got one write at a time for good. In the tests' model of a disk, 166 MB/s became 0.6. The mended version gave 156. That was measured before a last change of one constant |
| 3d318072, a piece whose round's record is spoilt | Sound. The refusal that follows needs no record either |

## The tests

| test | verdict |
| --- | --- |
| The liars' oracle, on witnesses that have yet to join | **Slightly laxer.** It excuses one status while a node has never joined. A stall still fails |
| The liars' oracle, on a forwarded voucher | Stricter. A lying receiver can no longer add to what it believes |
| `addModel` and the spoilt model in `lab/liar` | As strict. It now waits until every node serves the model |
| `TestAHealthCheckPassesOverOldManifestsOnlyWhileTheyAreSound` | As strict. Only a function's arguments differ |
| `TestAModelThatFillsTheDisksLeavesRoomForAnothersRetainedResults` | **Slightly laxer**, as is told below |
| The tests of the changes above, and those of bugs 589 and 590 | They wait for conditions or run in simulated time. No chance failure was found by reading |

## The check of the promises

| case | verdict |
| --- | --- |
| A stolen node with an override, and the needless override | Stricter, and as strict. Each now gets its permit first, and the stolen node's override must succeed |
| The two cases in which a node changes a bank's download | As strict. A result that comes with its manifest is changed as a separate one was |
| Voters with disks from before a removal | As strict. Its old wait could never end |
| The only sound snapshot | **It checks less**: only the newest snapshot. That is bug 589, which the report lists under §S5 |
| A `Bank` and a fork | **It checks less**, since §B13 was given up for the resident client. It now also wants everything released |
| A busy model and memory | As strict. Its old precondition could not be reached |
| The status's count of receipts (§R10) | **Slightly laxer**, and rightly. A call that ends as `round_closed` may have been counted, but only if its round was abandoned during that call. The lower bound is the same |
| Drains with `--yes`, four voters, the relay of cuts, and SIGTERM only after the first line of the log | No check has changed |
| The first round of the burst at starved nodes | **Laxer on the rate**: one receipt by the deadline, where it was 20. Stricter in that all 20 banks must get theirs, and the round must publish. The burst and its check are unchanged. A third model read this one |

## A test that failed by chance

`TestAModelThatFillsTheDisksLeavesRoomForAnothersRetainedResults` failed in 2 of one series of 32 runs that shared their cores. Two guesses were wrong: that the large model's pieces went too late, and that the last round's did.

In its last rounds the small model has room only once a checkpoint has replaced its own first pieces. In 12 runs each such wait took 4 to 6 s, and the bank's patience is 5 s.
A refusal now counts only if it comes again after that checkpoint, or if the checkpoint never comes. With a patience of 2 s, all of 8 runs met such refusals and passed. The twin with a dead node is unchanged.

This change is the checker's own. Another model read it, and found it sound and slightly laxer.

## The checker's last two changes

A developer who had not written them read what commits a649612e and 4163da15 change in the faults' script. The second only has the script make a recovery's plan before it gives the override, and changes no check.
The first has it repeat a restore when the nodes advise that. No run has reached that step.
