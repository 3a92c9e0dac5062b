# Bug 63: Nothing compacts an external etcd, so the rounds stop after some weeks

Status: mended.

## How it showed

With a stock etcd whose quota was lowered to 16 MB, round 17 never published. The status gave no warning.

## The cause

Only the embedded voters dropped old history, and a stock etcd keeps all of it.

## The fix

Every node compacts an external etcd every 30 s, up to the revision that it saw the time before. A node whose write is refused for want of space says so in the status, and the runbook has the remedy.

## The tests

`TestAnExistingEtcdIsCompactedAndSaidToBeFull` in `internal/node/daemon`.

## The cost

Other programs that share that etcd lose their history too. The guide says so.

## The attack

By reading only: several nodes that compact at once, an etcd that was restored to an earlier revision, and a watch whose revision is compacted are all handled. Nothing was found.
