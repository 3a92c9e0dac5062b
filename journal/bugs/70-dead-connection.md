# Bug 70: A bank waits a minute on a dead connection to a sound node

Status: partly mended.

## How it showed

A firewall forgot its connections, and no bank got a receipt for 61 s.

## The cause

A silent call pings its node on another connection. The ping worked, so the call waited for its limit of 60 s.

## The fix

Keep-alives, and on Linux `TCP_USER_TIMEOUT`, end a connection after 14 s without an acknowledgement, also one to a proxy. The status moves
to another node after 6 s.

A connection that is lost where the caller's kernel cannot see it still costs other calls a minute. The caller cannot tell that from a busy
node, and a shorter limit would cut off slow links.

## The tests

`TestACallLeavesAConnectionWhosePacketsAreDropped` and `TestABankLeavesAStatusThatGetsNoAnswer`.
`TestACallLeavesAConnectionThatIsLostOutOfItsKernelsSight` shows the rest, and is expected to fail.

## What it cost

A few packets on idle connections. On Linux, a request that a node leaves unread for 14 s, with its buffers full, is made again.

## The attack

An independent check took the keep-alives and `TCP_USER_TIMEOUT` out, and `TestACallLeavesAConnectionWhosePacketsAreDropped` failed after a minute.

The rest can be mended, although not by the caller alone: a ping could name the silent call, and the node could say whether it still works on that. This changes the protocol, and was not tried for lack of time.
