# Bug 357: A repeated `recover` advises `--gone` for sound nodes

Status: fixed.

## How it showed

An independent tester of the cluster under load showed it again (record 8).

## The cause

[Bug 305](305-a-repeated-recover-names-a-sound-node.md) has the account.
