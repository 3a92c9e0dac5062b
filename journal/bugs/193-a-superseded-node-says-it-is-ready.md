# Bug 193: A node that another process has superseded goes on as ready, and no bank gets a receipt

Status: partly fixed.

## How it showed

An independent tester of the core found it. A node's kit ran for a moment on another machine, joined, and was stopped. The real node ran throughout, and went on signing acks that were void.
Every submit ended with `missing_acks`, while all nodes said that they were ready. Only a restart of that node ended it.

## The cause

A node read its incarnation once, as it joined, and never compared it with the ledger's again.

## The fix

A node whose record has a later incarnation and another key is not ready, and says that another process has joined in its name. It then calls its own address (`control/superseded.go`):

- If it answers there itself, it joins again. That voids its earlier acks and reports, as a restart does.
- If another process answers, it waits, so that the two do not void each other's acks in turn.
- If nobody answers, it joins again after 30 s, since a node may be unable to call itself.

It does not exit, because a lying node can forge that record. [Bug 192](192-two-processes-with-one-vote.md) deals with its vote.

## The tests

`TestRoundsGoOnAfterOtherProcessesHaveJoinedAsTheNodes` in `aggregator`, and `TestASupersededNodeSaysSoAndJoinsAgainUnlessAnotherHasItsAddress` in `control`. Both fail without the fix.
`TestOfTwoRunningProcessesTheOneAtTheNodesAddressKeepsItsName`, in `daemon`, runs one kit twice. It fails without the mend below.
The tester's three cases now pass, with the embedded ledger and with an existing etcd.

## What it cost

Nothing while each kit runs once. A second process that keeps running, reaches the ledger and gets no answer at the node's address voids the node's acks every 30 s, until it is switched off.

## The attack

An independent check found that the fix, as first written, never called the node's address. A node answers its calls to itself in memory, and the tests' stand-in for the network did not.
So each of two running processes believed that it had the address. They joined in turns, about once a second, and voided each other's acks: 38 joins in 38 s after a frozen machine woke, and 42 in 41 s with an existing etcd.
Rounds still published, but more slowly. Before the fix there were no such joins.

The call now goes over the network (`HealthAt`). In the same two cases, and with a stray second process that keeps running, there is then no further join. The tester's three cases still pass.

Another independent check attacked that mend on real processes, with an existing etcd. There was no join in turns beside a stray process with two models, after the node had been paused for 36 s, or after its address had moved as a DNS name does.
But if the old machine had once taken its name back, it kept its connection to itself, and still answered itself after the move. The two then joined in turns, 37 and 25 times in two runs of about 25 s. Rounds still published rightly.
A node now closes that connection after each call, and there was no further join (`TestANodeCallsItsOwnAddressAfresh`, which fails without that).
A third check ran that case again, and there was no join in turns. By reading, the change closes only idle connections to the node's own address, and only while the node is superseded.

In the runs under [bug 192](192-two-processes-with-one-vote.md#the-attack), no node that ran only once took itself for superseded.

By reading only: if a node's host name leads each machine to itself, as an entry in `/etc/hosts` can, both processes still answer themselves. They then take the name, and the vote, in turns until one is switched off.
