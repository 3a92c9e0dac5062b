# Bug 485: With a long `replace_after`, a bank cannot get its receipt again

Status: fixed.

An independent tester of the core found it. The round had published, one replica was dead, and a bank that had lost its state waited for a third disk.

[Bug 483](483-a-long-replace-after-stops-receipts.md) has the cause, the fix and the test.
