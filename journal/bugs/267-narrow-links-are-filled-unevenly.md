# Bug 267: Behind narrow links, one node takes far more than its share of the copies

Status: fixed. It cost time, and no receipt or sum.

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

With [fewer turns](271-a-straggler-is-slowed-by-full-links.md) it took 68 and 63 s, against 68 and 62 just before.

## The fix

A trace of every request showed three causes. The case and its limit are unchanged, and each row adds to the one before.

| change | last receipt, s | copies given up | trials |
| --- | --- | --- | --- |
| none | 62 | 14 | 23 |
| the two spare shards of seven go to four nodes, where one node had both; each link has [its own turns](271-a-straggler-is-slowed-by-full-links.md) | 60 | 54 | 49 |
| **copies and fetches have separate rates** | 43 | | |
| the door sees a queue before it has aged | 47 | 8 | 0 |

The relay limits only requests, so fetches were quick. Their rates made every copy look late, and made a trial look cheap. A real link can be full one way too.
`TestQuickFetchesDoNotMakeCopiesLate` and `TestShardsThatDoNotDivideAmongTheNodesSpreadOut` hold the two fixes.

We also tried nine times the patience, even with a silent peer, wherever the best link is narrow. It gave 48 s here and nothing in `make overload`, and would have slowed a failover, so it was dropped.
