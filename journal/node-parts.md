# The parts of a node, and one loop for its files

**The problem.** At 6ec6afc one type, `aggregator.Node`, had 97 methods, eight loops and one mutex over 14 fields. Four of the loops
looked after files, and a replica had a fifth way to check old results. Each kept its own notes on which files were sound, in seven
fields between them. Several late bugs were one of those notes disagreeing with another, and most of them involved bundles, the
files into which 256 manifests were merged.

**The parts.** `view`, `ingest`, `fold`, `blobs`, `control`, `download` and `status` each own their state and their lock.
`aggregator` only wires them, so that the daemon and the simulation build the same node. It has no state that is global to the
process, which leaves room for one set of parts for each model.

**One record for each file.** `blobs` notes every read and write as it happens: whether the file is sound and durable, and how many
operators' actions the node had seen when that read or write began. Everything else is a question about that record.

| question | answer |
| --- | --- |
| May a piece be acked without writing it again? | It is sound. |
| What must be repaired? | Whatever the ledger says this node must hold, and is not sound. |
| May a draining node be removed? | The others' files have been found sound since the action that began the drain. |

A piece that arrives during a drain therefore counts without being read again. A reader who meets a damaged file no longer
mends it; the failed read wakes the loop.

**Options that we did not take.** None was timed.

- Keeping bundles. They saved files: 274 against 2,499 on the fullest node after 3,000 rounds. A year of ten-minute rounds is
  52,560 files, which any file system can hold. The price was 149 lines in the node, and an oracle that had to excuse
  rot during a merge. The oracle is stricter without them.
- Letting the loop fetch every missing piece. `fold` needs the bytes at once, so they would be written and read back on the way to a
  close. Until a round retires, `fold` gets the first copy of each file, and the loop only looks after those that have arrived.
- Verifying every file on every node at each drain. That is simpler, but it would read the whole open round again. Only the
  rounds in which the leaving node had a part are read, and the manifests.

**What it costs.** A peer whose disk hangs can hold up the one loop, and so deletion, for the 30 s of a fetch; that peer is then asked
last. Each pass looks up every file that the node must hold, and the record of manifests grows by one entry a round.

**What we guessed wrong.** We expected a fifth fewer lines. There are more: 3,223 against 2,726 without tests, or 2,262 against 2,097
without comments, blank lines and imports. The four loops were smaller than they looked, and seven packages need constructors and
interfaces that one type did not. The figures include the [check of a second clock](two-clocks.md).

**The checks**, on 0d1a546. 8,000 seeds of the simulation published 31,347 rounds and removed 4,292 nodes with no violation. Two campaigns
of 100 s, one with drains, had none either. Every planted bug was caught, in a run just before that commit. "Careless merge" went with the bundles; in its place one bug
deletes a manifest when its round expires, and another takes a file that can be read for one that is durable. Speed was not compared.
