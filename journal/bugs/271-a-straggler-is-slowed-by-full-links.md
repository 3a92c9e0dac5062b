# Bug 271: Behind full links between nodes, a straggler takes up to three times its own time

Status: fixed. It could cost a bank its place in a round, which that bank is told. It lost no receipt.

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

A trace of every piece showed that a straggler's copies took 3 to 5 s each, on links that carry one in 0.3 s. It gets the next turn at once, but then shares the link with up to eleven others.
There were so many turns because the first rush had made the quickest time 750 ms, and a turn was slow only after three times that and three times 250 ms.

## What was tried

Each cell has the time of the last straggler in each run, on a busy machine. The deadline is 17 s, and a star means that some were left out.

| turns | last straggler, s | receipts |
| --- | --- | --- |
| as they were, at 50528984 | 15, 18*, 17, 17, 18 | 21 to 25 |
| the same, with bugs 269 and 270 mended | 18*, 18*, 17, 19, 18, 16 | 20 to 27 |
| they shrink by how slow a turn was, and not by a third | 16, 18, 18* | 21 to 25 |
| that, and a turn is slow at twice the time allowed | 14, 18*, 14 | 21 to 27 |
| **that shrinking, and the quickest time counts once** | 15, 14, 11, 16, 13, 17 | 20 to 24 |

The last was kept. No straggler was left out in its six runs, but they still take twice their own time, and one run had no margin. The case is unchanged.

## The fix

All of a node's links shared its turns, so there could not be few: a full link would have held them all. Now each link has its own, and a narrow one carries one copy at a time, the earliest upload's first.
`TestAFullLinkTakesNoTurnsFromAnother` holds that. [Bug 267](267-narrow-links-are-filled-unevenly.md) took the needless trials off those links.

In four runs during that work the last straggler ended after 12, 10, 13 and 10 s, and the middle one after 9 s each time. There were 20 or 21 receipts, which is the low end of the earlier runs.
About 29 updates' worth of pieces crossed: a link with little to carry runs ahead to later uploads, and takes half of a node's bandwidth from the link that earlier ones wait for.
