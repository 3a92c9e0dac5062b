# One routine that asks nodes until enough agree

## The problem

A review counted ten loops in `bank/remote` that ask nodes until enough agree, and `peers.First` on the nodes. Each had its own idea of when to ask another node.
One cancelled a late call, one started a second beside it, and one waited for a silent node without a limit. So each fix for a slow node had to be made many times.

## The choice

`quorum.Poll` takes an order of nodes, a call, a tally, and the number of answers that are lacking. It keeps that many calls under way that are not late.
A late call is not cancelled, and still counts if it answers first. The tally runs in the caller's goroutine, and so needs no lock. `remote/poll.go` adds a bank's marks on failed nodes, and its backoff.

| option | why not |
| --- | --- |
| A count and a predicate, as in "any two equal answers" | The number of witnesses depends on what they answer, and a round's replicas are known only from the first answers |
| An iterator of answers, like `peers.All` | Each caller would still decide when to ask another, which is the part that differed |
| Cancel a late call | A prototype that did so cancelled 12 and 73 sound calls in two large rounds with no fault |

## What moved

| loop | what changed |
| --- | --- |
| an order's witnesses | Nothing. Its calls still do not overlap, since each may carry out an order |
| two nodes' word on a round or a tip, and on the settings or the nodes | These were two loops. Both nodes are asked at once, and a late call goes on. A refusal of the settings now takes two nodes too |
| what an update still needs | Each late call is replaced. Before, one more node was asked each half second |
| a complaint | Both nodes are told at once, and a silent one is passed over |
| `peers.First` | Nothing |

**We expected fewer lines, and did not get them yet.** Those loops lost 64 lines together, and the bank's part of the routine took 101 and the routine itself about 200. Most of each loop was its tally and its error messages, which stay.
None of this was timed.

## What did not move

- `onAnyNode` takes one node's answer, and pauses after every third failure. On the routine it was as long, and harder to read.
- The poll for the round's key waits in one node's queue while it tries the others at a rate that it measures ([overload](overload.md)). A call that is turned away must not be replaced at once, and the call in the queue is never late. On paper it kept nearly all of its own bookkeeping, and any change to its rates needs a run with thousands of banks.
- The signers' 2 s wait for a silent witness is a security timer, and was not touched.

## A fetch that outlasted its wait

With a slow site, `fetch --wait 60s` took 113 to 170 s. There were three causes.

1. Lost pieces were sent again between two polls, with a limit of their own that grew. They are now sent beside the wait, and end with it. The bank also notices a publication meanwhile.
2. After the wait, the bank sent them once more, for 30 s. That is for programs that wait in short calls, so it now happens only after a wait of under 18 s, and for 4 s. On a link that needs more than that for a piece, only longer waits mend.
3. A node that took over from a failed one was given the whole poll again, up to 6 s. It now gets what is left.

`revoke --wait` ends with the status that is under way. A key holder's shares were already sent beside the wait.
