# Changed tests: two processes of one node

Somebody who did not write the fixes of [bug 192](../bugs/192-two-processes-with-one-vote.md) and [bug 193](../bugs/193-a-superseded-node-says-it-is-ready.md) has read their changes to tests. They change no earlier test, and only add to two helpers. Two of the new tests were changed afterwards.

| test | the change | verdict |
| --- | --- | --- |
| `TestAVoteThatWasTakenWithNoQuorumIsRecordedAfterwards` | Before the old process wakes, it waits for the entry itself, and not for any write. | As strict. It now asks for the entry directly, and the writes are still checked at the end. |
| `TestAVoteThatWasTakenWithNoQuorumIsNotUsedTwice` | It waits three times as long for the wrong answer. | Stricter. |

The checker then added three lines to the first, so that another voter leads. This page is no independent check of those.
