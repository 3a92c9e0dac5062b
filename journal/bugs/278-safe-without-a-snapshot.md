# Bug 278: The status calls a disk safe to take away while it has the only sound snapshot

Status: mended.

**How it showed.** A model of differences had run past its retention, and its banks had lost their state. One chunk of the snapshot then rotted at two nodes of three.
`sealedsum status --reread` said that a disk could go. Once the third node's was emptied, no bank could get the base (§A1, §D5). A bank that still had its state could have given it again.

**The cause.** A node's count of what it has yet to verify left out the snapshot, and so did `--reread`. Rot was found only by reading one chunk every 2 s.

**The fix.** After a start, a `--reread` or rot, and when it becomes a keeper, a node is unfinished until it has read its snapshot and copied any newer one. A routine renewal does not count, since quick rounds would then leave no safe moment.

**What was left** became [bug 289](289-snapshots-with-too-few-copies.md).

**The tests** are `differences-and-safe-disks.txtar`, and the case `no-disk-is-safe-to-take-while-it-has-the-only-sound-snapshot` in `lab/promises`, which found it.
