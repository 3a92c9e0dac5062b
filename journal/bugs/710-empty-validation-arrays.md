# Bug 710: Empty validation arrays are refused

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** The guide tells a bank with no validation rows to pass them.

**The cause.** They were checked for the training rows' names.

**The fix.** A set with no rows gets the training rows' columns.

**The test.** The test of 709.

**The cost.** None.
