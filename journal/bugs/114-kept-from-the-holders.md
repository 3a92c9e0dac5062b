# Bug 114: Nodes keep a bank from the key holders that it has accepted

Status: mended for a federation that takes on holders. Open for one that replaces them.

## How it showed

A federation began without key holders. A bank accepted a key that has some, and an operator published it. Lying nodes went on naming the old key, and the bank uploaded under the secret that all banks share.
Any other bank could have read that upload with the nodes' help, in a federation that believed it had key holders.

## The cause

Only nodes say from which round a new key counts. That takes two of them, which is no defence where all may lie.

## The fix

Once a bank has accepted a key with holders, and has that key, it uploads under no earlier key without holders, in any model. The refusal is `terms`.

Nodes can still keep a bank on an earlier key that has holders too. Promise 13 holds under that key for as long as at most three of its holders are corrupt, and `sealedsum-holder retire` ends its use.

## The test

`TestNodesCannotKeepABankFromTheKeyHoldersThatItHasAccepted` in `client`, which failed before.

## What it cost

A federation that takes on key holders loses the rounds from its banks' consent until the key is published. The operator must then abandon the open round of each model, unless it has its quorum.
A bank that has accepted such a key in vain takes it out of `accepted_keys` in its `choices.json`.

## The attack

An independent check read the fix, and found no fault. Each upload reads the keys and the consent again, so a program that is running needs no restart. A key that comes by `join accept` counts like one that comes through the cluster,
and a repeated `submit` still gets its receipt. The cost above is real: in this one change of key, honest banks can miss a round.

## A fix that was undone

A bank also refused an earlier key once it had accepted one that replaces enough holders to read an upload ([the patch](../replaced-holders.patch)).
`TestNodesCannotKeepABankOnTheKeyHoldersThatItHasReplaced` passed with that, and is expected to fail without it.

But `holders-new-keys.txtar` then failed. When all the holders take new keys, as the manual describes, the open round of every model has to be abandoned with its receipts, and nobody has lied.
That loss is worse than the bug, which takes two compromised nodes and four holders.

Only nodes tell a bank that a key was published, so nodes that deny it look just like an operator who has not published yet. That is no proof that there is no fix.
A bank's consent could name the last round in which it uploads under the old holders. The open round would finish, and liars could only stop the later ones. So would an operator who publishes late.
It needs a new field in the consent, and a round for each model, and was not tried for lack of time.
