# Bug 276: A sum that lacks pieces keeps the memory that other shards wait for

Status: mended. It lost nothing.

**The cause.** A [sum on the disk](../sums-on-disk.md) gave its memory back only when its replica paused. A replica asks for four missing pieces at a time, and for each again after a second.
If it lacked more than four, and the requests took a second to fail, some were always due, and it never paused. A few such shards could hold all of a model's
memory for as long as those nodes were silent. The node would then sum none of that model's other shards that live on its disk, though it had all their pieces.

**How it showed.** By reading. `TestASumThatLacksManyPiecesOfASilentNodeGivesUpItsMemory` then saw the memory held through all of 20 steps. No stop of a whole cluster was played.

**The fix.** The memory goes back as soon as any fetch has failed.
