# Bug 484: With a long `replace_after`, a dead node cannot be drained

Status: fixed.

An independent tester of the operator's tools found it with a model of differences. The keepers waited to hear the dead node, which was not marked down.

[Bug 483](483-a-long-replace-after-stops-receipts.md) has the cause, the fix and the test.
