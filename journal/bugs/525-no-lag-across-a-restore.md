# Bug 525: No late update crosses a restore

Status: fixed.

The attack on [bug 463](463-a-lag-counts-abandoned-rounds.md) found it, and so did an independent tester of the operator's tools. An update that had missed only the first round after a restore got `stale` with `--max-lag 1`.

**Cause.** The lag was cut to 256 round numbers, since older notes are gone, and a restore skips far more. A lost base was never met among the manifests.

**Fix.** The limit counts published rounds, since [the manifests now replace the notes](527-a-lag-and-a-lost-state.md). The count ends at the base or before it.

**Test.** `TestALateUpdateCrossesARestore`.

**Cost.** Nothing that was noticed.
