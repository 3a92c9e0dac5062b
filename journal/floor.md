# The floor: what the machines do when they only move bytes

A figure in MB/s says more about the disk than about SealedSum, and on a shared machine it changes from
minute to minute. So speed is reported as a ratio to a floor measured in the same run. That is only worth
something if the floor is fast: a lazy one flatters the system.

## What it does

It takes a real round's placement and sizes. Every bank sends each piece to one replica over plain TCP. That
replica sends it to the other two while it writes; all three fsync; the bank's request ends when all three
have. Then every bank reads the aggregate at once. There is no TLS, hashing, arithmetic, file per piece or
ledger. Generators on several machines meet at a barrier on one floor server, so no clocks are compared.

It differs from a real round in one way that favours the real one: a receipt needs two copies, and the floor
waits for three. A system that let its third copy fall far behind could beat the floor for a while.

## Choosing how to write

8 standard updates (1.6 GB, 4.8 GB written) onto 6 servers sharing one virtual disk, 32 cores, three passes
in turn. Other work on the machine grew heavy during the second, which is why passes are shown apart.
`go test -bench Floor ./internal/floor` repeats the chosen row.

| append-only files per server | buffered, MB/s | O_DIRECT, MB/s |
| --- | --- | --- |
| 4 | 566, 553, 471 | 436, 365, 334 |
| **16** | 750, 556, 571 | 454, 417, 353 |
| 64 | 746, 276, 518 | 444, 247, 392 |
| 16, preallocated | 616, 168, 512 | 409, 382, 333 |

The guess was that O_DIRECT would win by saving a copy, and that preallocation would help it. Neither
happened here: on the quiet machine buffered writes gave 691 to 852 MB/s and direct ones 455 to 459. That is
a fact about this disk, so the floor does not choose. It runs both, reports both, and takes the faster.
