# Bug 193: A node that another process has superseded goes on as ready, and no bank gets a receipt

Status: mended.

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
The tester's three cases now pass, with the embedded ledger and with an existing etcd.

## What it cost

Nothing while each kit runs once. A second process that keeps running, reaches the ledger and gets no answer at the node's address voids the node's acks every 30 s, until it is switched off.

## The attack
