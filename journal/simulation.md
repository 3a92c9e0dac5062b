# A seeded simulation of the real code

Campaigns on real processes are slow, and cannot repeat a failure. The bugs that matter
need three or four rare things in a row. So `lab/simulation` runs the real `round`, `ledger` and `aggregator`
packages over a simulated etcd, disks and network: about 37 simulated seconds for 85 ms of CPU.

```sh
go test ./lab/simulation      # 60 seeds, the planted bugs, the replay check
make simulate SEEDS=100000         # over all cores; a failing seed prints the command that replays it
```

## What a run is

A seed draws a cluster (3 to 10 nodes, 2 to 9 banks, a ring of degree 16) and some of over 20 kinds of fault. They strike at
random times, just after a change of the ledger, or at a chosen step of a disk or ledger operation. Apart from them, any
operation may be slow, fail, or fail and take effect, even after its process has died; watches fall silent and skip.
Banks lie in 14 ways, send two updates at once, or sit on their acks.

The oracle knows the banks' numbers, and files by their content. At every transaction it checks receipts against
durable copies, and published results against its own sum. It judges every deletion and every final answer. Then the
faults heal and a new round must publish, in about 3 runs of 10 while one node stays paused, cut off or without a working
disk. At the end everything kept must have three sound copies, and nothing else may be left.

## The scheduler, and why a seed replays

Under `testing/synctest` each leg of an operation sleeps for its own number of nanoseconds, so the fake clock orders
them. Outcomes are a hash of seed, instant and operation. The production code has no hook for any of this.

That left what happens within one instant to Go. At first we lived with it, and ran a seed again until its trace matched.

| option | result |
| --- | --- |
| the stock runtime on one thread, with retries (until `a764891`) | of 300 seeds, 262 matched at once, 32 within 36 tries, 6 not in 100. Under the race detector, 3 of 20 at once |
| the same without garbage collection | a wrong guess: 90 of 100 at once before, 89 after |
| a scheduler that parks every simulated operation | not built: it cannot reach a `select` or a wake-up inside the node |
| WebAssembly with a seeded host | not built: the random stream is the process's, so each seed needs a process, and there is no race detector |
| **a patched runtime, in which goroutines take turns** | **2,000 of 2,000**, at the same cost: 100 seeds took 8.7 s, against 8.6 and 9.2 s before |

The package's `TestMain` builds the tests again with `go test -overlay`, which puts `testdata/runtime.txtar` over copies of a few of the
toolchain's files, and runs that build. The installed Go is not touched. The first build takes about a minute, and later ones 3 s.

- **Only one goroutine of a run is ever on a run queue.** It keeps its turn until it waits for another or ends, and then the seed picks the next among
  those that are ready. Preemption, system calls and the garbage collector stay on: they can delay a turn, but not reorder two.
  This also tries orders that Go's own queue, which is nearly first come first served, would not.
- **The seed decides `select`, ties between timers, and the order of maps.** Making a map draws nothing, since libraries make maps for their caches
  in the first seed of a process and not in later ones. A mutex measures starvation by the fake clock.
- **A context cancels its children eldest first.** They are in a map keyed by address, which no seed can fix. For the same reason our own
  code must not range over such a map.

Taking one patch out again, of 100 seeds 10 differed without the contexts' order and 2 without the turns. None did without the maps' order: the node
sorts whatever it ranges over. That patch stays, so that a bug that depends on a map's order will replay too.

The trace is now a hash of the events in order, and of the scheduler's state at each. At `a90a02c`, with a load average above 40 on 32 cores:

- 2,000 seeds had the same trace in a batch of 250 and alone in a new process (`-run TestSeedsReplay -replays 2000`).
- 300 seeds had the same traces in five ways: plainly, under the race detector, with the collector at 10% instead of 400%, with the processor's
  extensions and asynchronous preemption off, and on Go 1.27.5 instead of 1.26.8. Only linux/amd64 was tried.
- For each planted bug, the failing seed replays in a new process to the same trace and violation. `make test` checks that.

We had expected patches to tie the tests to one version of Go. One of 15 did not fit 1.27, and one import was gone; both were rewritten to fit either. A patch
that does not fit fails the tests with its text, and `TestSeedsReplay` is there for a new source of chance. The price is that a goroutine is never interrupted
between two waits, so a race that needs that is left to the race detector and the campaigns.

## Clocks

The same patches give each machine a wall clock of its own, which its goroutines inherit. In 3 runs of 10 all start wrong, and a fault makes one jump,
by up to 5 s, 10 minutes or two days either way. It is never set right, so rounds must publish in spite of it. The monotonic clock is shared: no clock runs fast.
The first bug planted for this, a deadline counted from the opener's wall clock, was not caught in 2,000 seeds, presumably because the opener can still close
its own round. The one that is kept, a replica that waits for the opener's time before it folds, is caught by seed 4.

## An independent check of these changes

Someone who wrote none of it judged the seeded runtime, the rule for rot during a merge, the clocks and the planted bugs.

- **Replay holds.** A new bug was planted in the real source, an ack sent while its write runs in the background. 10 of 30 seeds failed. The first
  was replayed twice by the command that it printed, and gave the same 77 lines both times. The replay test is stricter than the old one, which let half
  of the seeds need several tries. The scheduler now tries more orders than Go's did, but never interrupts a goroutine between two waits.
- **The rule for rot is stricter.** The excuse lasted as long as the process, and now ends with the merge. Its test shows both verdicts.
- **`mayShow` weakens nothing.** It only skips seeds, so it can turn a catch into a miss and never the reverse. All 17 bugs are still caught.
- **The clock bug that was replaced** had never been among the tests, so none was lost. But nothing in the simulation checks that a round stays open
  until its deadline, or closes soon after. Only `bench` does, and without wrong clocks.
- **One loss of strictness, mended.** When nodes learnt to notice a hung disk, the simulated disk showed every hang at once. Before, rounds had to
  publish past a hung node that called itself fit, as a real one does for 10 s, or for ever if only its reads hang. A hang now takes its time to show,
  and half never do (761308e). Seeds 500,001 to 501,500 pass with that.

## Planted bugs

`testdata/planted.txtar` patches copies of the sources, through `go test -overlay`. A patch whose text has moved fails
the test. The first ordinary seed that caught each, at `fc51a51` (any change of the code moves them):

| bug | seed | bug | seed |
| --- | --- | --- | --- |
| a bank folded twice * | 2 | a report outlives a restart | 75 |
| a bank half folded * | 2 | pieces go on two copies of the result | 1 |
| an ack before fsync | 8 | pieces deleted at publication | 1 |
| a receipt on one replica | 1 | manifests deleted after a failed merge | 240 |
| a receipt after the close | 6 | a draining node removed at once | 13 |
| a stale "latest" | 16 | "not published" from a stale view | 10 |
| published with a shard missing * | 8 | a result served unverified | 47 |
| published on one result | 3 | no scrub | 27 |

\* With the fingerprint checks off too. With a bank of weight 1 among 2^32, and all replicas wrong alike, no miscounted
round publishes: the replicas' own check stops it, and with that off, the rule for publishing does.

Three more, each a skipped re-read during a drain, are caught by [a directed scenario](#rot-before-a-drain).

Planting measures the faults as well. The unverified read first took 688 seeds, so a reader now often follows bit rot.

## The long run

100,000 seeds at `fc51a51` took 20 minutes on 10 cores: 43 simulated days, 1.7 million faults, 891,717 receipts and
393,446 published rounds. 120,025 transactions took effect and reported failure, and 26,386 took effect late.
No run had a wrong sum, a bad receipt or a stale answer. **14 seeds failed:** 9 through bugs 3 to 6 below, and 5
through the harness. Two of the 9 and four of the 5 were classed by their symptom, not traced to the end.

After the fixes, at `73909b6`, those 14 seeds and 15,000 new ones (59,253 published rounds) passed. A fix also shifts a
seed's timing, so the 14 alone prove little. The full 100,000 have not been run again.

## Bugs found in the system

1. **A failed write counted as a copy** (5 of the first 1,500 seeds; `c033ebe`). If the folder's sync fails, the file can
   still be listed, and the archive never wrote it again.
2. **A new replica denied being one**, from a stale view (`dea695d`). Seen by reading while following up a failure.
3. **A draining node was removed while its successors' results were rotten** (5 seeds). After a restart they
   vouched for a retired round's files by name (`ac63433`). That was harmless until removal came to depend on their word.
4. **The same for manifests** (2 seeds; `325f94c`).
5. **A round was stuck and the status did not say why** (1 seed; `41fb4ef`). Two replicas lacked different lost pieces, and the status
   looked only for one piece that both lacked.
6. **Repair asked a node that was down first**, and waited out its timeout for piece after piece (1 seed; `73909b6`).

Review and the direct tests found three more. In an etcd that others keep busy, every node listed the whole ledger 20 times a
second after a compaction (`d48f22c`). A genesis could name a bank twice (`97199bf`). A server could ask for any time to
retry (`b46fe81`).

## Where the harness was wrong

All were mended in the model. No seed was dropped, and the 3 minutes allowed for progress stayed; the search for
missing repairs now starts 8 s after the healing.

- The final reads began while a delayed operation, or a verdict on a neighbour, was still under way (5 seeds of earlier runs).
- The operator tried for ever to drain a machine that was lost before it joined (1).
- A simulated bank kept asking a paused node, which the real client does not (1).
- The oracle blamed a node for a bundle that rotted between its write and the removal of its parts (2).
- A removal that was not yet synced counted as a copy, so a fault could take the last real one (4 of the 14).
- Mended only later, see below (1 of the 14): rot can hit a bundle on every node at once while the last of them is merging it. That loses a manifest,
  as losing all three copies must, but the fault should have been withheld.

## An independent check of those changes, and the last run

Someone who had written none of this judged each change above.

- **The excuse for a rotten bundle was too wide.** Any earlier loss of a manifest on a disk excused every later deletion of it
  there. Now the same process must have written a file that rotted and is still there (`d245c0c`). That commit also withholds rot
  that would take a manifest's last copy from a bundle.
- **The 8 s had been added to the time for repairs.** The 3 minutes count from the healing again.
- The others stand. The real client leaves a hung node too, and the simulated one still asks it now and then. A removed file is no
  copy. A machine that never joined cannot be drained.
- `TestReplay`'s retries, since removed, only looked for a trace. But **the replay command that a failure printed never
  worked**, since `go test` keeps `-trace` for itself. The flag is now `-replay`.

A run at `d245c0c` was stopped, after more than 7,000 seeds, for its one failure:

7. **Repair waited 30 s for every piece at a node whose disk hung** (seed 3350). Such a node passes its health check, so it is
   never marked down, and the fix for bug 6 missed it. A peer that has timed out is now asked last for five minutes (`560f848`).
   It still keeps its shards, which is a weakness.

At `560f848`, seeds 1 to 48,000 **all passed**: 828,438 faults, 428,192 receipts and 188,913 published rounds.
Seeds 48,001 to 100,000 were then run on the same code, and **all passed** too, with 203,751 published rounds.

## Rot during a merge

A second independent check found the rules for rotten bundles still too wide. A deletion was excused for as long as the process that wrote the bundle lived,
and rot was withheld from a last bundle even when its parts had survived a crash. Both now apply only while a merge is under way (`ce29078`): from the write
of the bundle, through removals of its parts that each begin in the very instant that the step before succeeded. A failure, a restart or a nanosecond's rest ends it,
and `merge_test.go` checked each, until bundles were deleted. Rot also aims at bundles half of the time.

The system passed. In 3,000 seeds altered so that all merge, amid rot, crashes and failing disks, rot hit 89 merges, and 332 bundles that had a part beside them.
We did not make the node read a bundle back before it removes the parts: rot just after that read would leave the same state as rot just before it does now.

8. **A rotten round number hid a sound manifest** (`2e697bd`; seen by reading). A record's hash does not cover its number. If that turned into a later record's,
   the node gave the wrong manifest for it. Callers refused that, but the scrub saw nothing to repair. Records are now found by position. The oracle cannot see this bug,
   since the sound bytes are still on the disk, so it has a direct test.

With the new scheduler, the clocks and these rules, at `a90a02c`, seeds 1 to 20,000 all passed in 30 minutes of CPU: 179,331 receipts, 79,084 published rounds
and 18,284 jumps of a clock. Only 7 of their rots hit a merge, hence the altered run above.

## Rot during a drain

At `39c0d0a`, **seed 60928 of 100,000 failed**: the manifest of round 254 was lost. At 24.736 s one fault rotted it on all three archivists, which was allowed
because a draining node had a fourth copy. At 24.798 s that node was removed on their word, and its disk thrown away. One had answered before the rot, and none read
the file in between. Rot can always come after the last read, so the test was wrong: the removal took a last copy, which no other fault may.

The first change withheld any rot that left a manifest only on machines being drained (`5ee7504`). An independent check agreed with the reading, and not with the
change. It withheld little, 2 rots in 3,000 seeds with 2,747 such faults, but those were the ones that test a removal. And it missed that a result can go the same way.

Now no rot is withheld for a drain, and a removal is judged as before. Only then, if the removed machine has a last copy, three others were rightly counted on
for it, and one of those has not read its file since the fault, that one gets the file back. Seed 60928 passes, with its rot.

The rules were compared at `7cfb998`, on seeds 1 to 500, altered to have only rot, drains, and either kills or, in the third row, power loss everywhere:

| seeds that fail | at first | rot withheld | **a file given back** |
| --- | --- | --- | --- |
| the real code: false alarms | 2 | 1, a result | **0**, with 4 files given back |
| planted, less those alarms: no manifest is fetched from a draining node | 5 | 3 | **5** |
| planted: an archivist vouches for files by name, as in bug 4 | not run | 3 | **6** |
| planted, less those alarms: a removal does not wait for manifests to be copied | 1 | 1 | **1** |

Bug 4 had shown in only 2 of 100,000 ordinary seeds, so it now has a direct test too.

Of 20,000 new seeds under the new rule, **one failed, through the system**. It fails under the first rule too, and passes with rot withheld:

9. **Archivists vouched for a manifest that they knew to be rotten** (seed 219974). All three came across the rot while merging, passed over that file, and left it
   to the scrub. A second later the draining node went, with the last sound copy. A node now remembers which manifests it could not read, holds up every
   removal until it has them again, and scrubs those first (`998fd02`).

At `998fd02`, seeds 205,001 to 220,000 all passed, with 8,505 removals. So did 4,000 altered ones, with 11,237 removals and 25 files given back.

**The window was then wider than those 62 ms.** A node read its files once after a start, and then only as the scrub came round. And a replica that found a result
rotten, and could reach no sound copy, still vouched for it. Both were [mended later](#rot-before-a-drain).

**A further independent check** found the new rule sound for ordinary use, but not quite as strict as the first. A removal that waits for nothing fails the same
20 of seeds 1 to 399 under both, and without `998fd02` seed 219974 still fails. But one node that has not read its file excuses two that have, so the rule can hide
bug 9. In 600 seeds altered to have only rot and drains, with `998fd02` undone, the first rule failed 6 and the new one none. In two of the 6, an archivist had read
its rotten copy 3 to 4 s before the removal. With the fix, the first rule failed 4 and the new one none. The rule also looks only at the file
that has the same name as the removed node's, so it would miss rot that was read in a merged bundle. The direct test, more than the seeds, is what guards that fix.

Reading the fix showed no way to lose data, and two ways to wait. A manifest with no sound copy anywhere holds up every removal, even a dead node's, and nothing
overrides that; the operator is now told which manifest it is. And one passing read error counts as damage, which may hold up a drain until the scrub
has been through all of that node's shards. Neither wait is mended.

## What it does not cover

etcd itself, the voters, the store, HTTP, TLS and the real client are outside it; [the liars](liars.md) run HTTP and the client. The simulated ledger is held to etcd's
behaviour by one conformance suite; the simulated disk follows the store's documented contract only. Clocks jump,
but do not drift. A pause stops a node's I/O and not its timers. Rosters and keys do not change, and nothing is restored from a
backup. The oracle takes `Shrink`, the packing and the ledger's decoding from the real code. Faults never take the last copy of
a manifest, or of a result that three nodes have had.

**So the rule was tightened, and that found one more bug.** It now spares a copy only if *no* remaining node has read a rotten one, in any file. Another
independent check ran 1,200 harsher seeds, with only rot and drains, 300 ms apart, around a merge. With `998fd02` in place, 13 failed with no sparing and 3 under the
new rule. It also found that a second rot made the rule forget a read, which is mended.

- Two of the 3 lost a manifest. A node read a bundle with two rotten records, repaired the one that it wanted, and vouched for the rest. It now notes every
  rotten record of a bundle in which it finds one. Both seeds pass.
- The third still fails, and we take it for the oracle's mistake ([confirmed below](#rot-before-a-drain)). A part had rotted before it was removed, so the oracle did not see that removal as a step of
  the merge. It then blamed the node for removing the next part 42 ms after the bundle's copy had rotted. That is one node's copy of three. We left the oracle as it is.

Those harsher settings are not among the seeds that `make simulate` draws.

## Rot before a drain

Since `ca16498` the other nodes read their files again when a drain begins. An independent check made the oracle demand that, and tried to break it.

**The rule.** A copy counts for a removal only if it was sound at some time after the drain was committed. With fewer than two such copies the run fails at once,
and a file is given back only if there were three. To blame any older rot on any remaining node would be wrong: a former replica keeps files that it never reads,
and a rotten record stays in its bundle after it has been repaired beside it. `drain_test.go` rots all other copies of a piece, a result or a manifest, and then drains.
For each there is a planted bug that skips the re-read, and the first seed catches it.

| seeds 1 to 5,000, altered to have only rot and drains, 300 ms apart | fail | of those, by the new rule at a removal |
| --- | --- | --- |
| `ca16498` undone | 156 | 147: 64 results, 53 pieces, 30 manifests |
| `ca16498` | 67 | 54, all pieces |
| **with the fixes below** | **8** | **0**, in 15,584 removals with 56 files given back |

With the fixes, ordinary seeds 1 to 6,000 all pass (3,270 removals). So do 2,000 altered ones that also have kills, pauses and partitions (5,827).

10. **Receipted pieces were not read again.** A replica now vouches file by file, and only for rounds that the draining node had a part in.
11. **A drain was known by the node's name** (seen by reading). One that was called off and begun again, while a node was busy or cut off, caused no new read.
    It is now known by the number of its order.
12. **A result that was being adopted as the pass went by was never read**, and rot that a reader or a peer met did not take the word back (by reading).
    A failed repair also waited for the scrub. It is now tried every second, and no longer holds up the archive.
13. **A removal relied on word that was older than a receipt** (altered seed 4071). The word now says how many receipts it covers.
14. **A bundle whose sync had failed hid a rotten part from the scrub** (4054), which left two durable copies for good.
15. **A bundle's rotten records were passed over if the wanted one was sound** (2192). And two of them could renew each other's mark, and so hold up every drain,
    if an overlapping bundle had both (by reading).

**The 8 that still fail** were each traced. None comes from rot before a drain that went unread. We loosened no rule for them.

- Two (3107, 4821) are the failure at the end of the last section, and **it is the oracle's mistake**. The node does exactly what it does in a merge that is excused. The oracle knows a part
  by its sound content, so the removal of one that rotted after it was read ends the merge in its eyes.
- In five, all three archivists' copies rotted after the drain began, unread, and the manifest was lost. That is the stated limit. The oracle gives nothing back because
  some node had read rot: in another record of that bundle (1062, 1560, 3714), in a copy that it then repaired (1506), or in one that it need not keep (4792).
- In one (4324), a piece rotted on both remaining nodes that had acked it, and got its receipt only after the removal. A receipt does not read the pieces again.

The simulated disk has no cache. The real store reads a file under 128 KiB through the page cache, which may answer for a copy that has rotted on the disk.

**A further independent check, at `19af11c`.** Seeds 1 to 100,000 **all passed**, in 16 minutes on 13 cores: 902,115 receipts, 396,712 published rounds, and 55,141 removals
with 2 files given back. All 20 planted bugs are caught. The oracle is stricter than before: it keeps the old rule for a removal and adds one, and gives a file back in fewer cases.
The one unit test that was replaced had a sum go sound, rotten and sound. Its successor has those steps for pieces too, and rot that only a second reading can find is in `drain_test.go`.

## An independent check of groups and partial sums

The code of `c39c730` was read by someone who had not written it, and the simulation was widened to match: up to 9 banks and 3 groups,
group counts that change between rounds, replicas that are replaced twice, banks that try another group's nodes, and a node that signs a false partial sum.
The oracle now checks promise 11. Ten seconds after each receipt in a run without faults, three disks must each be able to supply the update. Some runs then
destroy two disks, mostly the two with its piece, and the round must publish without that bank being asked for anything.

Seven more bugs are planted, and each is caught: one node's sum is enough, the standby never copies, checkpoints come after 10 s, a barrier is not awaited, a superseded
sum is deleted too early, a receipt is covered twice, and a bank joins any group. A group's sum that is added twice or left out is stopped by either fingerprint check alone.

**Found by reading.** The first two were shown by a failing test before they were mended.

1. **A piece of zeros deleted the partial sum in use.** Files are named by their content, so the next sum had the same name as the one that it superseded.
   Any bank could have taken the third copy away from the others' updates.
2. **A silent watch went unnoticed while another stream was busy.** Any change of the view counted as progress. Now only the streams that are behind count.
3. **A drain could end before the successors had signed their sums.** The leaving node's signatures lapse with its name, so three sound copies could have been left with one signer.
4. **A node whose certificate had expired would have written reports without end**, since its view left each one out and every signature is new.

**Found by the simulation.**

5. **A bank could be stranded** (seeds 1908 and 1478). The only node that it still knew had a full disk, or was cut off from the ledger, and its refusals said nothing of the nodes that had
   joined. Groups make that likelier, because a bank hears only of its own. Such a refusal now names up to six other nodes.
6. **A copy could be sent to a replica that had just been removed** (seed 3581). It failed under an empty name, so the node would have waited for it for ever, and never given the piece's memory back.

**Two copies need the bank's help.** Two disks that are lost within seconds of a receipt take its pieces, and the round used to wait for a person. Having every waiting bank offer its update again would
move a whole round between the nodes just when they are in trouble. So a bank that finds its round closed at the end of two polls in a row asks its replicas what they lack, and sends only that.
A round that publishes in time costs no extra request.

**One change to the oracle is a loosening.** In 3 of the first 1,500 seeds a later sum rotted just before the node removed the earlier one, once in the same instant. No node can prevent that, so the removal is now
excused if the later sum was agreed and on that disk. Faults still never take the last copy of anything.
The oracle also took a file for not durable while it was being written again with the same bytes (seed 455), and now compares the bytes.

**Left as it is.** Reports of partial sums stay in the ledger until their round retires, so a long round with a steady trickle of receipts keeps three for every checkpoint. A round can publish on two replicas
a moment before the third has its result, and if both disks go in that moment, the updates of the last seconds cannot be sent again.

**Results.** Seeds 1 to 10,000 ran on `e3385de`. Two failed, 455 and 3581 as described above, and both pass with their fixes; the rest were not run again, except seeds 3501 to 3752.
The 9,750 seeds whose counts were kept had 132,048 receipts, 43,980 published rounds, 2,979 rounds of three groups and 737 losses of two disks. Two campaigns on real processes, of 9 nodes in three groups and of 7 nodes
in two with an operator's orders, published 25 and 36 rounds and broke no promise.
