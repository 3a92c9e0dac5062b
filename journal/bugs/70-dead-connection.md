# Bug 70: A bank waits a minute on a dead connection to a sound node

Status: mended.

## How it showed

A firewall forgot its connections, and no bank got a receipt for 61 s.

## The cause

A silent call pings its node on another connection. The ping worked, so the call waited for its limit of 60 s.

## The fix

Keep-alives, and on Linux `TCP_USER_TIMEOUT`, end a connection after 14 s without an acknowledgement, also one to a proxy. The status moves
to another node after 6 s.

A connection can also be lost where the caller's kernel cannot see it, such as behind a proxy. The caller alone cannot tell that from a busy node, so it asks.
Each call has a random name. After 10 s of silence a ping asks after it every 5 s, and the node says whether it is working on it. If it is not, and neither end
has had a byte between two answers, the call is given up and made again. Bytes are counted at the socket, since a record of TLS can take long on a slow link.
[The protocol](../../docs/protocol.md) has the headers.

## The tests

`TestACallLeavesAConnectionWhosePacketsAreDropped` and `TestABankLeavesAStatusThatGetsNoAnswer`.
`TestACallLeavesAConnectionThatIsLostOutOfItsKernelsSight` failed before the second mend. `TestOnlyACallThatIsLostIsGivenUp` has real TLS through a relay in memory:
an upload and a download that are lost half way end within 17 s, and a link of 500 bytes a second and a node that works for 59 s are not cut off.

## What it cost

A few packets on idle connections. On Linux, a request that a node leaves unread for 14 s, with its buffers full, is made again.

The protocol has three new headers, which a caller may ignore. A call that is silent for 10 s costs a ping every 5 s. A connection that carries no byte for 15 s,
while another to the same node works, is now given up even if it would have recovered.

## With packets really dropped

The scripts that found the bug were run again, with each node in its own network namespace, on a busy machine. When a firewall forgot every connection, the longest gap between rounds of 5 s was 12 and 13 s in two runs. It had been 61 s.
When one node's large packets were dropped, it was 9 to 13 s in three runs.

## The attack

An independent check took the keep-alives and `TCP_USER_TIMEOUT` out, and `TestACallLeavesAConnectionWhosePacketsAreDropped` failed after a minute.

It proposed that a ping should name the silent call. That is now done.

A second check attacked that, and found no fault. By running: 55 slow calls at once are not cut off, a stranger who asks after guessed names hears nothing, and the node remembers no call afterwards
(`TestManySlowCallsEachKeepTheirNameAndLeaveNothingBehind`). In a proxy's tunnel, a lost download is given up and a slow one is not (two more cases of `TestOnlyACallThatIsLostIsGivenUp`).

By reading: each name is new and random, and only its own node sees it. A question that fails or is refused, as on a connection that has outlived its certificate, ends no call. No caller stops reading an answer half way,
which would look like a loss. The 32 calls of an upload need a third of a bank's allowance of pings at most. A node of an earlier version ignores the question, so a call to it that is silent for 15 s is made again.
