# Getting a piece from the socket to the disk

**Since then:** Pieces are hashed with [BLAKE3](node-cpu.md) after all, and are [folded on receipt](partial-sums.md) again.

## The problem

On 30 virtual machines of 2 cores the baseline took `stampede.toml` at 1,186 and 1,276 MB/s, 60% of the floor of
1,992 MB/s. The disks were idle four fifths of the time. The slowest nodes were out of processor, and about half of
that was the kernel and the machines' network tunnels, which the floor pays for too. So only our own share could shrink.

## What the profiles showed, in order

| change | why | nodes' CPU for a round of 60 GB | ingest |
| --- | --- | --- | --- |
| baseline | | 1,200 s | 1,186 and 1,276 MB/s |
| TLS records written 256 KB at a time; fold on arrival; no page cache | one system call and one packet for each 16 KB; a second read and hash of every piece | 770 s | 1,496 and 1,340 |
| vector kernels; buffers kept; the scrub yields | fingerprint and fold were 26% of the profile, and then 4%; the scrub read 18 MB/s at the peak | 660 s | 1,500, 1,506 and 1,471 |
| pieces as records in growing files | creating files was 15% | 720 s, on busier hosts | 1,304, 1,171 and 1,206, but 83% of that run's floor, up from 74% |

The last row's hosts were shared with four other clusters, so it does not show that records helped; they were never timed against
files alone. Each row is one run, and changes were measured in groups, so the table does not say what each is worth alone.

**Records, not files.** A file for each piece costs an inode, a rename and two fsyncs. On these machines' ext4, which has
no journal, finding a free inode soon after the last round's were deleted was the largest system call. Now each writer
appends to a segment of its own and syncs once (`store/packed.go`). There is no group commit: one writer to a segment
means that a failed fsync concerns one record, and the segment is simply never written again. The price is an index,
rebuilt by scanning at start. The file version is what 1bfe995 has.

**A rotten header.** At first the scan stopped at a bad header, so one flipped bit hid every later piece of that segment. Records
begin on blocks, so the scan now tries each following block. The danger is that those blocks hold bytes which a bank chose, and a
checksum stops no forger: a planted header could hide true records, or outrank them. So each header also holds its segment's
name, 130 random bits. An error message can show that name to a bank, but only after a failed write, which ends the segment.
Seeding the checksum with the name would have left a forger one chance in 2^32 for each block, and a second copy of each header
would cost a second write; neither was built. `TestRottenHeaderCostsOnlyItsRecord` stores a whole foreign segment as a piece.

**Around the page cache.** A piece that was folded on arrival is almost never read again. It also makes the scrub
honest, since it now reads the disk and not the cache.

## What is left

SHA-256 is 29% of a node's own time, TLS 12%, and reading and writing sockets most of the rest. BLAKE3 would be two or three
times faster, which is perhaps 7% of the machine. We kept SHA-256: every bank's language and auditor has it.

## Wrong guesses

- That arithmetic would matter. After vectorising it is 4%, and ingest hardly moved.
- That any of this would speed up one machine. There, six nodes share one disk, which averages about 750 MB/s over a round whatever we
  do. Timed alternately against the baseline, 1bfe995 used a third less processor and memory, and its worst round was 6%
  *slower* (35.3 s against 33.2 s). [docs/performance.md](../docs/performance.md) has the final figures.
- That a `sync.Pool` is enough for buffers. The collector empties it, and mapping memory afresh is slow on these machines.
