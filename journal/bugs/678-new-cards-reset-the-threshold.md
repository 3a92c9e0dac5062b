# Bug 678: new cards for the key holders put their threshold back to 70%

Status: fixed.

An independent tester of the operator's tools suspected it at 52238234, from reading.

**The steps.** A federation has chosen its own threshold. It replaces a holder with `key new --like ... --holder ...`, as the manual says, and the new key has the default.

**The cause.** The old key was read only if no card was given.

**The fix.** A key with as many holders keeps the threshold. **The test** is the last part of `a-key-with-another-plan-keeps-the-holders.txtar`. It costs nothing.
