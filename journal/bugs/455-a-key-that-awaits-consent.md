# Bug 455: A restore publishes a key that awaits the banks' consent

Status: fixed.

## How it showed

An independent tester of the operator's tools found it. Every bank then got `terms`.

## The cause

The authority took any newer key for a lost one. It is offline, and never learns whether a key was published.

## The fix

The plan lists the keys that the operator's kit has seen published. The authority passes over a newer key if it needs the banks' consent and is not among those.
It does so only if its own letters show that no revoked bank or key holder can have the key before. So an operator's false plan cannot bring back an expelled bank's key.
For that, the authority keeps its last letters whenever it makes a key that needs consent.

We first sent the newest letters again, without the order to use their key. Nodes rightly refuse to resume under an older key than their letters have.

## The tests

The tester's script, `a-key-that-awaits-consent.txtar` in `TestRecovery`, and `TestARestorePassesOverAKeyOnlyIfTheOneBeforeIsSafe`.

## What it cost

Two more files in the authority's folder for each such key. A renewal that was made after that key must be published by hand.
If another operator had published the key, banks that have moved to it refuse the older one until it is published again. The commands say both.
A recovery has no plan, so it still waits until an operator publishes the newest key or has another made.

## The attack

An independent tester of the fixes tried a renewal, a lost routine key, an added model, and a key that the other operator had published. The fix held.
