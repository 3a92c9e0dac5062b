# Bug 134: What a thief has said with a node's key outlives that key's revocation

Status: mended.

## How it showed

An independent check found it by reading, and showed it on a simulated clock. Whoever holds a node's key can tell the other nodes that a far round has closed. They then confirm no receipt, which promise 12 allows.
But if the node got a new key, and the old one was revoked with `--serial`, they still confirmed none. Nothing that the node said later counted, and the status named an honest node.
Only restarting the others, or revoking the node's name, ended it.

## The cause

A node kept the highest commitment that it had heard under each name, and dropped it only if that name was revoked.

## The fix

A node notes on which certificate's connection a commitment came. It drops those of a revoked key, and takes no question or answer from one.

## The tests

`TestWhatWasSaidWithAStolenKeyStopsNothingOnceThatKeyIsRevoked`, which fails without the fix. No test shows an answer from a revoked key being dropped.

## The cost

None. What the thief has held against the closed round stays, so an operator may have to abandon that one.
What the node itself had said with its old key is dropped too, until it next asks or answers.

## The attack

An independent check added `TestATestimonyLapsesWithTheKeyOfItsConnection`, which plays the case on real processes, and checks that an answer is put down to its key too.
By reading, it found no other route for the thief's word. A commitment does not lapse with the revocation of a retired authority's serial number, only with that of the node's own key or name.
