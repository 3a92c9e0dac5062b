# Bug 97: A bank does not notice that a published round has lost its piece

Status: mended.

**How it showed.** `TestABankMendsAnEarlierRoundWhenItSubmitsToTheNext` failed in one run of CI, and hung in one of ten more. A published round had lost
two disks, and stayed unreadable while the bank that could mend it went on to later rounds. In the cluster that hung, the bank still had its ciphertext.
The shard's three replicas said that they lacked its piece, and the other two nodes said nothing.

**The cause.** The mend of [bug 15](15-result-lost-though-banks-could-mend-it.md) asked two nodes whether a piece was lacking. But a node tells only of what it lacks itself.
With five nodes or more, the two may both be no replica of that shard.

**The fix.** `NeedOfUpdate` asks two nodes at once, and another each half second until two have answered. It also asks every replica that any answer names, unless that answer calls the round open.
`Mend` sends a piece to the very node that lacks it, since a liar could take it and pass nothing on. A bank asks about all its earlier rounds at once, 32 at a time, and each has its own 2 s.

The same cause had three more effects. A waiting bank asked only if the node at which it waited called the round closed; it now also asks once a minute. It sent the key holders' shares again only if one node called the round closed; now either of two will do.
And a node that asked for a piece, and never took it, held a submit up for minutes.

**The tests.** Each of these fails without the fix: `TestALostPieceIsNoticedThoughTheFirstTwoNodesLackNothing`, `TestASilentReplicaOfOneRoundKeepsNoLaterRoundFromBeingMended`,
`TestAPausedNodeThatIsAskedFirstKeepsNoRoundFromBeingMended`, `TestALyingNodeKeepsNoRoundFromBeingMended`, `TestAWaitingBankMendsARoundThatOneNodeCallsOpen`,
`TestALyingNodeKeepsNoBankFromSendingItsSharesAgain` and `TestANodeThatAsksForPiecesHoldsNoSubmitUpForLong`. They change the nodes' answers on the way. The test on real processes is unchanged.

**The cost.** While an earlier round has not retired, a submit or fetch makes one more call to each of its replicas. A paused replica can hold that up for 2 s. A waiting bank makes two more calls a minute.
A piece that three replicas lack may be sent three times. Any node can have a bank send its ciphertext again, for 30 s plus twice the time that the call's own transfer took.

## The attack

An independent check read the fix, and ran nothing. It found these in the first fix, which only asked a published round's replicas too:

- All of a bank's earlier rounds share the 2 s. A silent replica of the oldest can use them up, so later rounds wait until that round retires or the node is marked down.
- A paused node among the first two that are asked uses up the 2 s too, and leaves the question to the bank's next call.
- The bank takes the round's phase and replicas from one node, so a liar can keep it from sending the piece again.

All three are now mended, as above. A second check attacked that mend with a lying node, by running, and found two more.

- **A liar could make a bank keep a round that had retired, and send it again at every call.** Its claim of a lack outweighed two nodes' word, and if it was one of the first two, no third was asked.
  Now two nodes that are sure settle it, unless two others lack a piece, and a third decides if the first two differ. `TestALyingNodeMakesNoBankKeepAndSendARoundThatHasRetired` failed before.
- **A liar could hold up a `submit` that was a duplicate.** It took three minutes with a node that never answered, and had no limit of its own. That sending now ends after two minutes, and the answer is still `duplicate`.
  `TestANodeThatAsksForPiecesHoldsNoRepeatedSubmitUpForLong` failed before. A bank on a very slow link may have to submit again, or to fetch, to send the rest.

A third check read these two further mends, and found no fault. A bank still deletes nothing unless an honest node is sure that the round is over, and each question has its time limit.
The two minutes are for each kept encryption, and cover only the pieces that nodes say they lack. In a round that is said not to have published, the offer of every piece that follows has an ordinary upload's limits.
