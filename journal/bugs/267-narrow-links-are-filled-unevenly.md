# Bug 267: Behind narrow links, one node takes far more than its share of the copies

Status: open. It costs time, and no receipt or sum.

## How it showed

`uploads-finish-behind-narrow-links-between-nodes` in `lab/promises` is the case of [bug 137](137-nodes-behind-narrow-links.md). Twenty banks begin at once, and each of five nodes takes 250 kB/s from the others.
All must have receipts within 64 s. In all three runs every bank got its receipt and the sum was right, but two were too slow. The second and third run were made to count the relay's bytes.

| commit | last receipt | MB into each node | in all |
| --- | --- | --- | --- |
| 072e6551 | 70 s | not counted | |
| 2367222f | 70 s | 11.5, 13.4, 12.4, 9.4, 10.4 | 57 MB |
| 2367222f | 62 s | 12.1, 14.7, 10.7, 8.4, 8.8 | 55 MB |

The machine was busy, but the time went on the links: in both counted runs the busiest link was 98 to 100% full for 45 s or more on end, while others had room.
[The fix's own runs](../budget.md) took 53 and 56 s.

## The cause, as far as it is known

One copy of every piece is 46 MB, which five equally used links carry in 37 s. The case's limit is twice 32 s, since it reckons with 40 MB. The busiest link took 13.4 and 14.7 MB, which need 54 and 59 s by themselves.

- **The shares are uneven.** The busiest link took 1.2 and 1.3 times the mean. Seven pieces do not divide among five nodes, and the first banks may choose their nodes before they hear that links are short. Neither guess was tested.
- **A fifth more crosses than one copy of everything.** In the third run 144 copies were completed for 140 pieces, and trials sent 2.6 MB. The rest, about 5 MB, is headers, small calls, and copies that were given up.

Trials also fetched 21 MB in that run. The relay does not limit answers, so that cost nothing here.

With [fewer turns](271-a-straggler-is-slowed-by-full-links.md) it took 68 and 63 s, against 68 and 62 just before. No other fix was tried, and the case's limit is unchanged.
