# Bug 97: A bank does not notice that a published round has lost its piece

Status: partly mended.

**How it showed.** `TestABankMendsAnEarlierRoundWhenItSubmitsToTheNext` failed in one run of CI, and hung in one of ten more. A published round had lost
two disks, and stayed unreadable while the bank that could mend it went on to later rounds. In the cluster that hung, the bank still had its ciphertext.
The shard's three replicas said that they lacked its piece, and the other two nodes said nothing.

**The cause.** The mend of [bug 15](15-result-lost-though-banks-could-mend-it.md) asked two nodes whether a piece was lacking. But a node tells only of what it lacks itself.
With five nodes or more, the two may both be no replica of that shard.

**The fix.** If the round has published and not retired, `NeedOfUpdate` also asks the round's replicas.

**The test.** `TestALostPieceIsNoticedThoughTheFirstTwoNodesLackNothing` fails without the fix. The test on real processes is unchanged.

**The cost.** While an earlier round has not retired, a submit or fetch makes one more call to each of its replicas. A paused replica can hold that up for 2 s.

## The attack

An independent check read the fix, and ran nothing. It found these, which are not mended and have no test:

- All of a bank's earlier rounds share the 2 s. A silent replica of the oldest can use them up, so later rounds wait until that round retires or the node is marked down.
  The fix brought this in. It is kept, since the bug that it mends could leave a round unreadable for good. Asking about all the rounds at once would end it.
- A paused node among the first two that are asked uses up the 2 s too, and leaves the question to the bank's next call.
- The bank takes the round's phase and replicas from one node, so a liar can keep it from sending the piece again.
