# A seeded simulation of the real code

Campaigns on real processes are slow, and cannot repeat a failure. The bugs that matter
need three or four rare things in a row. So `internal/simulation` runs the real `round`, `ledger` and `aggregator`
packages over a simulated etcd, disks and network: about 37 simulated seconds for 70 ms of CPU.

```sh
go test ./internal/simulation      # 60 seeds, the planted bugs, the replay check
make simulate SEEDS=100000         # over all cores; a failing seed prints the command that replays it
```

## What a run is

A seed draws a cluster (3 to 6 nodes, 2 to 4 banks, a ring of degree 16) and some of 18 kinds of fault. They strike at
random times, just after a change of the ledger, or at a chosen step of a disk or ledger operation. Apart from them, any
operation may be slow, fail, or fail and take effect, even after its process has died; watches fall silent and skip.
Banks lie in 14 ways, send two updates at once, or sit on their acks.

The oracle knows the banks' numbers, and files by their content. At every transaction it checks receipts against
durable copies, and published results against its own sum. It judges every deletion and every final answer. Then the
faults heal and a new round must publish, in about 3 runs of 10 while one node stays paused, cut off or without a working
disk. At the end everything kept must have three sound copies, and nothing else may be left.

## The scheduler, and how well a seed replays

The plan was a scheduler that parks every operation and picks one by the seed. It was never built: under
`testing/synctest` each leg of an operation just sleeps for its own number of nanoseconds, so the fake clock orders
them. Outcomes are a hash of seed, instant and operation. The production code has no hook for any of this.

What is left to chance is Go's own: the order of timers that fire together, and `select`. Of 300 seeds, each run again
until the hash of its trace matched, 262 matched at once, 32 within 36 tries, and 6 not in 100. So `TestReplay` tries up
to 100 times. Turning off the garbage collector was a wrong guess (90 of 100 at once before, 89 after). The race
detector shuffles goroutines (3 of 20), so replays do without it. Patching the runtime should close the gap, but would tie
the tests to one version of Go; it was not tried.

## Planted bugs

`testdata/planted.txtar` patches copies of the sources, through `go test -overlay`. A patch whose text has moved fails
the test. The first ordinary seed that caught each, at `fc51a51`:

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
- `TestReplay`'s retries only look for a trace, and decide no verdict. But **the replay command that a failure printed never
  worked**, since `go test` keeps `-trace` for itself. The flag is now `-replay`.
- The ordinary tests are not fully deterministic, as measured above. A seed that fails in them once is a finding, not noise.

A run at `d245c0c` was stopped, after more than 7,000 seeds, for its one failure:

7. **Repair waited 30 s for every piece at a node whose disk hung** (seed 3350). Such a node passes its health check, so it is
   never marked down, and the fix for bug 6 missed it. A peer that has timed out is now asked last for five minutes (`560f848`).
   It still keeps its shards, which is a weakness.

At `560f848`, seeds 1 to 48,000 **all passed**: 828,438 faults, 428,192 receipts and 188,913 published rounds.
Seeds 48,001 to 100,000 were then run on the same code, and **all passed** too, with 203,751 published rounds.

## What it does not cover

etcd itself, the voters, the store, HTTP, TLS and the real client are outside it. The simulated ledger is held to etcd's
behaviour by one conformance suite; the simulated disk follows the store's documented contract only. There is one clock,
so no skew. A pause stops a node's I/O and not its timers. Rosters and keys do not change, and nothing is restored from a
backup. The oracle takes `Shrink`, the packing and the ledger's decoding from the real code. Faults never take the last copy of
a manifest, or of a result that three nodes have had.
