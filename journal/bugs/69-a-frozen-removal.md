# Bug 69: Removing a cut-off voter froze the leader for up to 20 s

Status: mended.

## How it showed

One follower was cut off silently while the ledger was busy. When it lost its vote, all rounds stopped for 19 to 25 s.

## The cause

etcd applies a removal with its transport locked, and waits for the stream's writer. That was blocked on the dead socket for 10 s, and for 10 s more while closing TLS.

## The fix

The node closes a stream's socket once its reader has been removed, or etcd is stopping.

## The tests

`TestWritesGoOnWhileACutOffVoterLosesItsVote`. It measures no time: its blocked writes never time out, so without the fix the ledger stops for good.

## What it cost

One goroutine for each stream.

## With packets really dropped

The scripts that found the bug were run again, with each node in its own network namespace, on a busy machine. Three nodes had a link or a follower cut off five times, for 45 s each.
The longest gap between rounds of 5 s was 10 s. It had been 19 to 25 s.

## The attack

The test set a variable in the product's code, which the project's rules forbid. Its nodes now serve their peers on a second listener without a timeout, and the variable is gone.
An independent check saw the test pass like that, and fail with the fix taken out. By reading, it found no other way for a removal to wait for a dead socket.
