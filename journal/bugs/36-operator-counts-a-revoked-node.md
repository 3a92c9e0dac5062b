# Bug 36: An operator's command counts a revoked node

Status: mended.

## How it showed

With one lying node and one revoked kit, `round abandon` said that a round was abandoned, and it was still open.

## The cause

An operator's command needs two nodes' word, and knew of no revocation.

## The fix

Each command first asks every node for all the signed notices, so one honest node is enough. It keeps them in the state folder, for later commands that reach no honest node, and asks again after it has run.
It passes over an order whose signer it already knows to be revoked.

## The tests

`TestOperatorsCommandDoesNotCountARevokedNode` and `TestAnOperatorDoesNotCountANodeThatItHasRevoked` in `lab/liar`.

## The cost

Two more calls to each node for a command, which take up to 2 s each if a node is silent.

## The attack

An independent check put the test back from 30 commands to 100, and ran it. By reading, it found no way for a revoked node to be counted once an honest node has answered.
A lying node can show a signed revocation that was never carried out, and that operator's commands then leave out its subject until `revocations` is deleted from the state folder. That gives no wrong answer.
