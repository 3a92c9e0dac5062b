# Changed tests: two processes of one node

Somebody who did not write the fixes of [bug 192](../bugs/192-two-processes-with-one-vote.md) and [bug 193](../bugs/193-a-superseded-node-says-it-is-ready.md) has read their changes to tests. They change no earlier test, and only add to two helpers. Two of the new tests were changed afterwards.

| test | the change | verdict |
| --- | --- | --- |
| `TestAVoteThatWasTakenWithNoQuorumIsRecordedAfterwards` | Before the old process wakes, it waits for the entry itself, and not for any write. | As strict. It now asks for the entry directly, and the writes are still checked at the end. |
| `TestAVoteThatWasTakenWithNoQuorumIsNotUsedTwice` | It waits three times as long for the wrong answer. | Stricter. |

The checker then added three lines to the first, so that another voter leads. Somebody else has checked those lines (6efe456e).

**The test is as strict in all that it asserts, but it plays one case fewer.** No limit or assertion has changed, and one more write is checked. With `recordTaking` switched off, it still fails.
It no longer wakes the old process while the new one is sure to stay the leader. There the former test demanded that the old process be told at once, which no promise says.

That case was played six times by itself, with a test that was not kept. For as long as the new process led, the old one still called itself a voter, and knew no leader.
It answered 25 of 30 reads, which it can send to the other voters, and each answer had every write. No write was lost, and it stopped voting once the leader was cut off. No test in the project plays that case on purpose.
