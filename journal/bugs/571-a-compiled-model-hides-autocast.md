# Bug 571: A compiled model hides autocast from the privacy budget

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** With `torch.compile(model)`, [bug 535](535-autocast-rounds-the-mean.md) was back: one row moved a step by six deviations of its noise.

**The cause.** The budget looked for conversions to 16 bits, and those were inside the compiled code.

**The fix.** A result of 16 bits from compiled code counts too.

**The test** is `test_a_compiled_model_does_not_hide_autocast`.

**What it cost.** Nothing that was measured. Compiled code that uses 16 bits only inside itself is not seen.
