# Bug 115: A bank whose slow link freezes for seconds sends its pieces again, and can miss the round

Status: mended, for freezes of up to about 25 s.

## How it showed

In one run of the Harrowgate case, a straggler that could have finished was left out. That was put down to the script. An independent check then played eight
banks, each with 4 MB to send, through the same proxy to five sound nodes. Each row is one run.

| link | it stands still for | what the banks sent | outcome |
| --- | --- | --- | --- |
| 100 kB/s | never; a node was killed | 108 to 116% | all had receipts by 50 s |
| 100 kB/s | 0.5 s in every 2; a node was killed | 108 to 118% | all had receipts by 64 s |
| 100 kB/s | 2 s in every 8; a node was killed | 142 to 168% | four missed the round, whose deadline was 80 s |
| 100 kB/s | 2 s in every 8 | 133 to 161% | four missed it |
| 50 kB/s | 3 s in every 12 | 159 to 269% | the link needs 107 s. The four that had declared their speed took up to 193 s. The others were stopped at 270 s, without receipts |

It costs time and a place in a round. It loses nothing that has a receipt.

## The cause

A call that has moved nothing for 2 s, and whose node answers no ping, [was given up](../stopped-or-slow.md). A bank's own frozen link looked the same. Every piece in flight
was then sent again from its start. A late ping made the bank more patient, but only until a quick one replaced it.

## The fix

When a ping is late and no other node has answered since it was sent, the caller pings two other nodes (`transport/uplink.go`). If either answers, the link works, and the silent
node is given up after 2 s, as before. While all three are silent, the link is the likelier cause. The call then waits for as long as a ping may take, which is 10 s.
It asks two, because one more node may well have stopped.

This applies to banks, operators and key holders. Nodes share nothing between their connections to different peers, so they leave each other as soon as they did.

The same eight banks at 100 kB/s, with the link still for 2 s in every 8, on a heavily loaded machine. Each row is one run, and a bank that repeats nothing sends 108%.

| deadline | a node was killed | what the banks sent | outcome |
| --- | --- | --- | --- |
| 200 s | no | 108% | all had receipts by 70 s |
| 80 s | no | 108 to 117% | four had receipts by 75 s, and four missed the round |
| 80 s | yes | 104 to 125% | four had receipts by 79 s, and four missed the round |

So banks have all but stopped repeating pieces, but **half of them still missed the deadline of 80 s** in these runs. They were those that had declared their speed, and they had sent 104 to 110%.
Such a bank starts with fewer pieces in flight, which may be why it was slower. [The second mend](#a-second-mend) looks into that. The link alone needs 58 s, and the banks started some seconds after the round opened.
The case at 50 kB/s was not run again.

## The tests

In `internal/shared/transport`, `TestAPieceCrossesASlowLinkThatFreezesForSomeSeconds` failed without the fix. It now has freezes of 2, 3 and 9 s.
`TestPatienceWithTheLinkDoesNotDelayLeavingAPausedNode` shows that one or two paused nodes are still left within 2 s, and three within 10.7 s.

## The cost

- If the two other nodes that are asked are paused or cut off too, a call is given up after 10.7 s, and not after 2 s. A freeze longer than that still costs the pieces in flight.
- A late ping can cause two more, each of which may need a handshake. That was not measured with thousands of banks.

## A second mend

**One dead node of three.** A bank that has only one other working node now asks that one, and also one that has failed, in case it is back. A second failure of that node says nothing about the link.
`TestAPieceCrossesALinkThatFreezesWhileOneNodeOfThreeIsDead` failed before, and passes now. `TestANodeThatHasFailedDoesNotDelayLeavingAPausedNodeIfEitherOtherAnswers` shows that a paused node is still left within 2 s.
The cost: if one node has failed and the other two are silent, a call is given up after 10.7 s, and not after 2 s.

**Banks that declare their speed.** A piece takes 3.3 s at 100 kB/s, so such a bank started with one in flight. It adds another only after a request of under 3 s, which never came. So its link stood idle during every ack.
It now starts with two, if one takes under 6 s. `TestSlowLinkHoldsFewBuffers` has that case.

The eight banks were played again, beside 16 fast ones, with a deadline of 80 s. To make acks slow, the nodes' links to each other carried 700 kB/s. A whole update is 108%.

| nodes' links | code | the four that declared their speed | the other four |
| --- | --- | --- | --- |
| narrow, two runs | before | all missed the round, having sent 73 to 90% | all had receipts, at 68 to 77 s |
| narrow, two runs | after | had sent 103 to 117% when the round closed, at about 84 s; three of eight had receipts | had sent 105 to 131%; five of eight had receipts |
| narrow after 8 s, two runs | before | all had receipts, at 61 to 70 s | all had receipts, at 59 to 71 s |
| narrow after 8 s, one run | after | all had receipts, at 58 to 60 s | all had receipts, at 59 to 62 s |
| fast, one run | after | all had receipts, at 56 to 58 s | all had receipts, at 58 to 75 s |

So to declare a speed no longer puts such a bank behind the others. **Behind links that were narrow from the start, half of the eight still missed the round**, now of either kind. The fast banks compete for those links, as in
[bug 120](120-a-rush-holds-a-straggler-back.md).

## A third mend

Freezes of 3 s still cost pieces now and then, on five sound nodes. In [the whole check at 6334da1](../promise-checks.md#the-whole-check-at-6334da1) and three more tries, the bank that sent most sent 121, 101, 161 and 101% of what
a good link takes. An independent tester of the promises found the cause, with a traced build. The bank asked no other node if one had answered since the late ping was sent. On a slow link calls overlap, so that answer could be from just before the freeze.

That shortcut is deleted: a late ping now always causes two more. `TestAnAnswerFromBeforeAFreezeDoesNotShowThatTheLinkWorks` fails with it.
The case `a-bank-whose-link-freezes-sends-little-twice`, in `lab/promises`, then passed eight times of eight. That shows little, since it had just passed six times of six without the mend.
The cost is those pings, which was not measured.

## A fourth mend

A freeze of more than about 10 s still cost the pieces in flight. An earlier attempt at that was dropped, because a bank would have waited 30 s at three paused nodes before it tried a fourth.
Now the bank pings two other nodes, after 8 s all the others that it knows (up to eight in all), and waits for up to 30 s only while none answers. Three paused nodes of five are still left within 10.7 s.
Once one answers, the call gets as long again as that took, since TCP resumes each connection at its own next retry. The kernel's limit went from 14 s to 30 s, and the bank no longer moves a late piece away from a node that is silent.

`TestAPieceCrossesALinkThatFreezesForTwelveSeconds` has lost its mark. With five real nodes, and links of 100 kB/s that stood still for 13 s in every 20, four banks sent at most 101% of what a good link takes
(`a-bank-whose-link-freezes-for-long-sends-little-twice`, one run). That proxy holds bytes back. A link that drops them was only modelled. [The entry](../budget.md) has the rest.

## What is left

- A freeze of over about 25 s costs the pieces in flight, and so does one of over 2 s while a node is short of memory and others wait for it.
- A download still moves a late shard to another replica during a freeze. It does so only after more time than all its shards in flight need, so it loses less than the freeze took.
- If no node at all answers, a call ends after 32 s, and not after 10.7 s.
- A bank that knows of only two nodes, or of no other that works, gives a call up after 2 s, as before. So does one that has not begun an upload, until it has called three nodes.
- A bank that declares a link on which one piece takes 6 s or more still sends one at a time, and its link is idle during each ack.

## The attack

An independent check changed the status from "mended", for the reasons above. It changed no product code, and did not play the eight banks again.

By running: with the wait for the other two nodes switched off, `TestAPieceCrossesASlowLinkThatFreezesForSomeSeconds` fails. With one node of three dead, a freeze of 3 s still costs the piece.

By reading: the new wait ends with the node's own ping, so within 10 s, and no lying node can lengthen it. No two locks are held at once. Nodes do have a `Dialer` for each peer.
The test's link lets every call go on at the same moment. Real TCP connections resume one by one, as each sends again, and the late ping gets only 0.65 s more once another has been answered.
So a link that drops packets while it stands still may yet cost pieces. That was not tried.

### The attack on the second mend

Another independent check ran the two tests without their mends, and both failed. It then played three real nodes and six banks, each with 1.7 MB to send at 100 kB/s, on links that stood still for 3 s in every 8.
**Banks still repeated pieces, for two reasons.** Each row is one run, unless it says otherwise.

| code | one node was dead | what the banks sent, against a good link |
| --- | --- | --- |
| the second mend | no | two sent over 180% |
| the second mend | yes | two sent 181 and 262% |
| with the first change below | no | 100 to 101% |
| with the first change below | yes | three sent 121 to 242% |
| with both, two runs | yes | 100 to 101% |

- **A bank asked only nodes that it had called before.** A small update takes it to one or two, and it never calls a node that is marked as down. An upload now begins by making three nodes known to the transport, which connects to none of them.
  `TestABankThatHasCalledFewNodesWaitsOutAFreezeOfItsLink`, in `client`, shows it. The nodes that a bank calls are left to chance, so without the change it fails in most runs, and not in all.
- **A ping that failed was taken to show that the link works**, unless that node had failed before. But the bank's own proxy can refuse a call. Now only an answer, or the failure of both pings, ends the wait.
  `TestAPingThatFailsAtOnceDoesNotShowThatTheLinkWorks` failed before.

The cost is as before: it takes three nodes that do not answer for a call to be given up after 10.7 s, and not after 2 s. That now also holds where one of them is dead and the bank did not know it.
By reading, the tests that pause, kill or cut off three nodes at once either heal the fault after a few seconds, expect the call to fail, or wait for minutes.

A third check read these two changes, and found no fault. The wait still ends with the silent node's own ping, at the first answer of another, or when both others have failed.
So a bank whose link works is not kept longer at a paused node while one of the two answers. Both new tests passed 30 times of 30 with `-race`. It tried nothing new on real nodes.

### The attack on the third mend

An independent check found no fault. The new test fails with the shortcut put back. The case `a-bank-whose-link-freezes-sends-little-twice` passed in one more run.

By reading: the first answer of either other node still ends the wait, and calls that are late together share their pings. One case is slower than before.
If the two nodes that are asked have just stopped too, an answer from a fourth no longer counts, and the call is given up after 10.7 s. The two that answered last are asked, so that is rare.
