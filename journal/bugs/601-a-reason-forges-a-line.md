# Bug 601: an operator's reason forges a line of the lineage

Status: fixed.

An independent tester of the operator's tools found it at 52238234.

**The steps.** A line break in `--reason` added a false round to the text of `lineage`.

**The cause.** An order's description quoted the reason raw.

**The fix.** Every order's description, and the reason of a gap, escapes whatever is not a visible character or a space. So do the lines that the authority is shown of a plan.

**The test.** `TestRecovery/what-the-operators-last-meant`.

**The cost.** Nothing.

**The attack.** An independent tester of the fixes tried it on the real programs, and it held.
