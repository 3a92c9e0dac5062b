# Bug 508: At 8 bits, frozen copies take half of a trained copy's step

Status: fixed.

An independent tester of the fixes to differences found it. One or two of 100 frozen vectors moved by 1e-4.

**Cause.** A [dispute](../single-flags.md) had one slot, which reads as down in 2% of sums at that width.

**Fix.** It has eight.

**Test.** `TestNoDisputeIsMissedAtEightBits`.
