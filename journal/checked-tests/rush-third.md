# Tests that changed with the second mend of a link that freezes

An independent check read these changes, which belong to [bug 115](../bugs/115-a-link-that-freezes.md). All three stand.

| test | change | verdict |
| --- | --- | --- |
| `TestAPieceCrossesALinkThatFreezesWhileOneNodeOfThreeIsDead` | It is no longer marked as a known bug. | **As strict.** Its body is the same, and it fails without the mend. It was narrower than its name, since its bank has called every node before. Two new tests cover the rest. |
| `TestSlowLinkHoldsFewBuffers` | It has one more row. | **Stricter.** The old rows are unchanged, and the new one fails without the mend. |
| `TestAckAgainKeepsToTheMemoryLimit` | The first storm repeats a call until the node answers it. | **As strict**, by reading. See below. |

The last test compares the node's peak memory after 320 requests for acks with its peak after 320 uploads. If the machine stalled, uploads were given up, and the test then blamed the second storm for the first one's small size.
That was wrong. Where no call is given up, the test does just what it did. The limit and the second storm are the same, and a refusal is not repeated.
After a stall, repeated uploads might raise the first peak a little. As before, a stall in the second storm can hide a fault, and nothing checks that its calls were answered.
