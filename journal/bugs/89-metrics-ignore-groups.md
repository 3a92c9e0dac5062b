# Bug 89: Two metrics ignore groups

Status: mended.

## How it showed

It was found by reading. A dead replica of a group did not count in `sealedsum_round_degraded_shards`, and `sealedsum_round_pending_bytes` was 0 on a node that keeps no result.

## The cause

Both looked only at the result replicas.

## The fix

A shard is degraded if any of its replicas is down, in any group. The pending bytes are those of the node's own groups' banks.

## The tests

`TestDegradedShardsAndPendingBytesCountEveryGroup`.

## The cost

None.

## The attack

An independent check saw the test fail with the other groups left out of both counts. It found nothing.
