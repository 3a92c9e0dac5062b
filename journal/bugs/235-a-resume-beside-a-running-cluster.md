# Bug 235: A resume goes ahead beside a running cluster, or with a round that was used

Status: partly fixed.

## How it showed

A model that tried the operators' guides rehearsed a restore on spare nodes while the true cluster ran. Four banks played a round there and went back, and the first one's next upload stopped the true cluster, which seemed to have lost that round.
In another run, `round resume` took 3 as the first round from a kit that had just been shown round 4.

## The cause

The guide asked the operator to make sure of both, and no program looked.

## The fix

`round resume` [calls every address that the backup, the kit or the authority knows](../safe-restores.md#one-cluster-at-a-time), and refuses a first round that the kit has seen. A bank's `node refresh` refuses to move between two running clusters.

## The tests

The scripts `a-rehearsal-beside-the-true-cluster` and `a-first-round-that-the-kit-has-seen` in `TestResume`.
