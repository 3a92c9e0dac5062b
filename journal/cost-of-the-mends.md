# What the mends cost

Each [bug's file](bugs/README.md) says what its own mend cost. This page has what they cost together.

## Speed

We played `workloads/one-machine.toml` on 3bbdef7 and 74e7104 alternately, three times each, on a machine of 32 cores that ran nothing else.
It has 300 banks, 5 million parameters, six nodes and a kill. Every run passed every check. The mends after 74e7104, among them those of bugs 214 to 227, were not timed.

| | 3bbdef7 | 74e7104 |
| --- | --- | --- |
| p99 added wait, worst round | 4.5, 2.4, 1.7 s | 1.6, 2.2, 1.8 s |
| p50 receipt wait, all rounds | 27 to 29 ms | 30 to 34 ms |
| from the close to the result, all rounds | 0.10 to 0.15 s, and once 0.41 s | 0.12 to 0.17 s |
| the nodes' processor time | 294, 266, 261 s | 273, 273, 264 s |
| fsyncs in a round without a kill | about 8,040 | about 9,800 |

So there are a fifth more fsyncs, and a receipt takes about 3 ms longer. The added wait, the close and the processor time show no change above the noise.
Earlier comparisons, with 653fd0b and da5dcf9, had about as many fsyncs. In the first of those a receipt took 4 ms longer, and a close 30 ms.

Key holders, groups, `standard` and slow disks were not timed. Each node that signs for a round now asks every other node first, which is up to 20,000 small calls at a close
on 100 nodes ([bug 12](bugs/12-forged-summary.md)). Two changes to the programs came after 74e7104: the fix of bug 210 was undone, and that of bug 212 reads one more small file for each draft.

The mends also add writes that are synced: a draft of each manifest at the nodes that sign it, a sealed sum each round at a key holder, and a note at a bank for each upload and each fetch.
With key holders, three nodes also send each holder all of a round's sealed sums before they vouch, and wait up to 2 s for that ([bug 15](bugs/15-result-lost-though-banks-could-mend-it.md)).
A program whose replaced certificate was refused resumes no TLS session with that node until it restarts ([bug 159](bugs/159-old-certificate-on-busy-connections.md)). That was not timed.
For the same bug, every bank keeps its last 16 manifests with their lists of banks.
A node that becomes a replica of a round just while it deletes that round's pieces fetches some twice ([bug 214](bugs/214-a-new-replica-deletes-its-pieces.md)). That was not timed.
While a round has no full manifest, each node refuses each of its banks once ([bug 182](bugs/182-short-copy-starves-the-full-manifest.md)).

## Availability

- After a full stop, the ledger waits for every node that may hold its last writes. If one is gone, an operator must override. Run five nodes or more.
- With one of three nodes dead, a second that has an old or empty disk waits for it, or for an operator.
- With two voters and a dead node, a voter that has lost its disk and a node without a vote that restarts now wait for the dead one, or for an operator ([bug 222](bugs/222-a-node-without-a-vote-believes-a-thief.md)).
- An override must be given on every node that is left. If one voter of three is gone, or two of five, it needs `--first-round` or `--disks-are-current`.
- With half of the voters and half of all nodes gone, an override needs `--first-round`, and so gives up the open round. It also waits until every sound voter has written a note,
  and one with `--first-round` that is cut short after that must be given again ([bug 183](bugs/183-a-voter-that-missed-an-override.md)).
- After the loss of a majority, `--gone` must name every dead node, with a vote or not. A node that ran through a lossy override exits once.
- A node whose ledger fails takes up to 30 s longer to exit. One that starts can keep banks waiting for 2 s, while it asks for orders that it may lack.
- A node opens its store before it starts its ledger, so its vote returns that much later ([bug 164](bugs/164-a-failed-read-of-the-kit.md)). That was not timed.
- With an existing etcd, a node that starts waits for two others. So two nodes of three do not go on by themselves after a restart.
- With key holders, the first round after a restore needs an operator if its banks trained from different results.
- A bank that hears from no node at all gives up a call after about 11 s, and no longer after 2 s.
- A dead or silent node can add 2 s to a close.
- Three nodes that lose two disks need an operator, and lose the open round.
- A federation that first takes on key holders loses the rounds between the banks' consent and the new key's publication.
- An expulsion and its new key cost the open round, unless that has its quorum and waits for no more weight.
- A new key is refused until the authority has struck off every revoked bank and serial number, and a struck-off bank cannot simply be dealt again ([bug 142](bugs/142-key-of-a-late-bank.md)).
- A bank can store more than eight unfinished uploads in a delayed round: 30 after a day ([bug 146](bugs/146-uploads-used-up.md)).
- No restore, and no override with a first round, can finish without a file from the authority.
- Statistics about the same rows are summed only over the same banks, so one absent bank stops them.
- Of two training programs on one state folder, the one that saves second stops, even if it is the newer ([bug 143](bugs/143-older-program-overwrites-the-head.md)).
- `Statistics` answers in seconds for dates and durations, and takes metrics only with whole weights ([bug 144](bugs/144-wrong-statistics.md)).
- A training program stops if the disk fails a read of its checkpoint ([bug 175](bugs/175-a-failed-read-of-the-head.md)).
- `moments` refuses a constant column below 7.5e-9 in size, other than 0 ([bug 144](bugs/144-wrong-statistics.md)).
- A Flower or FLARE task must return a tied weight under all of its names ([bug 154](bugs/154-false-ties.md)).
- With FedAdam, a bank's file of its last update is four times as large ([bug 168](bugs/168-fedadam-after-a-restore.md)).
- A bank that is told without proof that its round is abandoned reports that only when its patience is over ([bug 158](bugs/158-fetch-gives-up-before-the-resume.md)).
- With key holders, `max_lag` has no effect, and a holder needs about five times the disk.
- Nodes whose chains of orders differ serve no bank until an operator stops one side ([bug 135](bugs/135-deleted-order-goes-unnoticed.md#asking-on-and-comparing-chains)).
- While a retained round lacks some banks' signatures, its replicas ask the other nodes for them about once a second ([bug 210](bugs/210-waiting-for-signatures-that-no-node-has.md#what-it-cost)). That was not timed. The drain of a dead replica then waits until that node is revoked.
- Each node calls every other about once a minute for each model, to hear of orders that it has missed ([bug 135](bugs/135-deleted-order-goes-unnoticed.md#asking-now-and-then)).
- Each node reads all the nodes' letters and writes them to one more file, at each start and each `publish` ([bug 205](bugs/205-a-full-stop-and-a-lost-renewal.md)).
- A node looks at its certificate's file four times a second ([bug 204](bugs/204-new-keys-cut-a-node-off.md)).
- A lying node can make a voter recover again, as often as it likes ([bug 192](bugs/192-two-processes-with-one-vote.md)). A stray second process of a node can void its acks every 30 s ([bug 193](bugs/193-a-superseded-node-says-it-is-ready.md)).
- Each federation needs an existing etcd of its own, and whoever can write to that can keep nodes from starting ([bug 198](bugs/198-another-federations-ledger.md)).
- After a full stop, one disk from another founding keeps the ledger waiting until an operator empties it ([bug 198](bugs/198-another-federations-ledger.md#the-second-fix)).
- `publish` of a key, `model reshape`, `model add`, `bank cap` and `bank enrol` read from a second node before they sign. With one node frozen, `publish` for six models took 25 s ([bug 188](bugs/188-an-order-that-is-held-back.md), [bug 189](bugs/189-a-reshape-believes-one-node.md)).
- Nodes need `node refresh --from` before the last node that their kits name is removed ([bug 201](bugs/201-read-only-kits-and-other-formats.md)).
- A node cannot start while an earlier process still hangs on its data folder, even in another container ([bug 224](bugs/224-two-processes-on-one-data-folder.md)).
- A node keeps its shards of the newest sum in memory until the round retires ([bug 217](bugs/217-rot-just-as-a-round-publishes.md)). With 50 million parameters and one of three nodes dead, that took 167 MB more.
- A node with an empty disk serves no bank and signs nothing until two others answer, or the only one that is not revoked ([bug 135](bugs/135-deleted-order-goes-unnoticed.md)).
- A forger that spoils the last round's record and hides its manifest stops the rounds until a restore ([bug 130](bugs/130-forged-links.md)). Each published round's record has two more hashes.
- On disks that are nearly full, a model waits for another's round to publish, if that has its quorum ([bug 174](bugs/174-room-for-another-models-sums.md)).
  That may take until that round's deadline or, if it is stuck, until an operator abandons it. The waiting model's own round may meanwhile close without some banks.
  The round that is waited for has only the room that its sums still need, and no more ([bug 184](bugs/184-room-that-is-kept-stops-a-small-model.md)).
- Each call of the Go client reads the kit's terms and consents again, and fails while they cannot be read ([bug 186](bugs/186-an-open-kit-ignores-new-terms.md)).
- A bank writes one more small file for each round that it signs for ([bug 185](bugs/185-stricter-terms-hide-the-base.md)).
- A training program stops at its first save if its state folder cannot be locked, as on some network file systems ([bug 143](bugs/143-older-program-overwrites-the-head.md)).
- A FLARE job no longer ends when some sites fail, so read its log. With `statistics=`, a site that fails before it has metrics holds the others up for `wait` ([bug 190](bugs/190-one-site-ends-a-flare-job.md)).
- A script of Flower or FLARE must return every private floating-point tensor of `initial`, even a frozen one, apart from running statistics ([bug 203](bugs/203-a-result-without-the-head.md)).
- In Flower and FLARE, a private view of a shared tensor is refused ([bug 202](bugs/202-a-transposed-tie.md)). A FLARE site that missed the first sum reports no averages ([bug 209](bugs/209-a-late-site-holds-up-a-flare-job.md)).
- After training, a task of Flower or FLARE looks for slices, which took about 2 s for 100 million values. A script that copies a trained slice into a private tensor is refused too ([bug 202](bugs/202-a-transposed-tie.md#slices-among-copies)).
- Each task of Flower or FLARE makes two more calls, and one that will fail for its shape or head first waits for the last round. An app of a new shape cannot evaluate until a round of that shape is open ([bug 187](bugs/187-the-open-round-after-a-reshape.md)).
- An old app whose `shared=` also matches a tensor that the next shape adds must narrow it to complete the open round ([bug 207](bugs/207-an-early-app-keeps-a-shared-tensor.md)).
- `SharedBase` refuses a model whose `state_dict()` gives copies, as with `FullyShardedDataParallel`, and each load calls that once more ([bug 197](bugs/197-a-state-of-copies.md)).
- A column of whole numbers above 2^53 is sorted in Python, which is slower. That was not timed ([bug 199](bugs/199-long-whole-numbers.md)).
- A complex parameter inside a shared module must be marked as private ([bug 208](bugs/208-a-complex-parameter.md)). A complex buffer counts as part of the head, so its size must stay that of the checkpoint.
  In a model with a complex parameter, a complex buffer that a hook both copies and renames must be marked as private too ([bug 211](bugs/211-a-copied-complex-parameter.md)).
- With `restore_head=False`, a FLARE site writes one more small file, and no longer notices a state folder that was lost during a job ([bug 215](bugs/215-a-late-flare-site-keeps-its-head.md)).
- A program stops if its untrained model's types cannot hold the saved head ([bug 216](bugs/216-a-head-cut-down-to-integers.md)).
- A renewal that seals an unpublished key to a revoked bank is refused until that bank is struck off ([bug 218](bugs/218-a-renewal-for-an-expelled-bank.md)).
- `SharedBase` stops if the model gains a tensor later, even a cache, unless that is not persistent ([bug 219](bugs/219-a-tensor-that-comes-late.md)).
- A loop's scores name the trained model, so there are none until all banks have upgraded, and a loop of your own must pass that name ([bug 221](bugs/221-another-models-scores.md)).
- With a shared buffer or mask, each start or task decrypts the last update once more. A bank that does not train such a tensor ignores a move within the error bound, so its base can differ from the others' by that, or by FedAdam's step from it ([bug 223](bugs/223-noise-in-a-mask.md)). Such moves never add up ([bug 228](bugs/228-small-moves-never-add-up.md)).
- `round resume` makes three more calls, and has two more refusals, each with a way on ([bug 220](bugs/220-a-drained-name-comes-back.md), [bug 225](bugs/225-a-newer-backup-after-a-resume.md)).

## Formats

The protocol is now 12, kits and data folders are 4, and backups are 5. Nothing converts older ones.
A ledger leader's Raft messages carry 8 bytes for each seal, and each revocation of a node adds about two seals ([bug 1](bugs/01-revoked-node-replaces-the-ledger.md)).
They also say which process has the receiver's vote, and a voter's start takes one more commit ([bug 192](bugs/192-two-processes-with-one-vote.md)).
A framework's metrics take twice the cells, in a part of their own, so all banks must upgrade together.
`Scoring` needs a summed model of its own.
