# Bug 271: Behind full links between nodes, a straggler takes up to three times its own time

Status: open. It can cost a bank its place in a round, which that bank is told. It loses no receipt.

## How it showed

`nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` in `lab/promises` is the case of [bug 120](120-a-rush-holds-a-straggler-back.md). Five stragglers, whose own links need 6 s, begin a second before 55 other banks.
The links between the nodes carry at most 40 updates by the deadline of 17 s. At baeb57f1 one straggler got `round_closed`, which breaks §Q10.

To see whether a late change had caused that, three commits were then played side by side, three times. The cells are the seconds after which the five stragglers' calls ended.

| commit | first run | side by side |
| --- | --- | --- |
| 2367222f | 11 to 14 | 9 to 12; 14 to 17; 10 to 12 |
| 13f567b1 | | 9 to 16; 12 to 15; 13 to 17 |
| baeb57f1 | 15 to 18, **one left out** | 12 to 17; 11 to 16; 14 to 17 |

So the case failed once in eleven runs, and has no margin at any of these commits. The later ones look slower, but three runs cannot show that. Every run gave 20 or 21 receipts, and a right sum.

## The cause

It was not traced. The failed run shared four cores with a case of training loops, so a starved machine is not ruled out. But the number of receipts did not vary with the load, which points at the links.
A guess: a straggler skips the door, and its copies then wait on the full links behind those of all the banks that were let in.

No fix was tried, and the case is unchanged.
