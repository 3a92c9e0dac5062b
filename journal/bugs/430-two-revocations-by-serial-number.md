# Bug 430: Two voters revoked by serial number stop the ledger

Status: fixed.

## How it showed

An independent tester of the cluster under load showed it on four nodes (record 7). It was what was left of [bug 229](229-two-revocations-back-to-back.md).

## The cause

The rule that puts off a second revocation knew only names.

## The fix

Any serial number counts as one that may be a voter's, in the new order and in the earlier ones. The node first asks the voters, and counts those that answer. The wait still ends after a minute, so no node can put its own revocation off for ever.

## The tests

`TestAnySerialNumberMayBeAVoters`.

## What it cost

A revocation of a node or a serial number takes up to 2 s longer while a voter is silent.
