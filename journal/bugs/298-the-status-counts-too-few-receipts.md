# Bug 298: With groups, the status can count too few receipts

Status: mended.

**How it showed.** Recording run 562163 had seven nodes in two groups, and was so starved that a status took 10 to 27 s. In round 8 the status counted 2 receipts three times, and then 1 twice (§R10).
Both receipts were in the published sum.

**The cause.** A node follows only its own group's receipts. For another group it took the word of those of its nodes that answered in time, whose views can be behind too.
If none did, it used that group's last summary in the ledger. A bank's status always did. Commit 51b61273 has the same fault.

| option | why, or why not |
| --- | --- |
| say that the count may be low | §R10 would still be broken |
| list the group's receipts if none of its nodes answers | misses a node that answers from an old view, and a list is too dear for every bank's status |
| **have etcd count the keys** | sends no receipt. Callers share one count, and a node makes at most ten a second |

**The fix** is the last, and the only one that was built. With one group it does nothing. With several, a status takes two more reads of the ledger and up to 0.1 s more. That was not measured under load.

**Others of the kind.**

| figure | now |
| --- | --- |
| an added model's receipts, in the first model's status | counted in the same way |
| each node's health, and "safe to remove a disk", from a survey that began before the call | a caller shares only a survey that began after its call |
| the page's count | also has the ledger count, without waiting for it |
| the page's list of banks, when a whole group is silent | the page says so |
| `sealedsum_round_receipts` | stays a lower bound, as the manual now says, since a scrape must not wait for the ledger |

**The tests** are `TestTheStatusCountsTheReceiptsOfAGroupThatIsSilent`, `TestEveryNodeCountsEveryGroupsReceipts` and `TestNobodySharesAReadThatBeganBeforeItsCall`.
