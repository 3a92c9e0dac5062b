# Bug 550: `torch.compile` hides class weights from the budget

Status: fixed.

**Found by** an independent tester who attacked the fixes of the privacy budget.

**How it showed.** With the loss compiled, [bug 516](516-class-weights-void-the-budget.md) showed as before.

**The cause.** Compiled code is one node of the graph.

**The fix.** A step is refused if compiled code gives it a scalar.

**The test** is `test_a_compiled_loss_is_refused`.

**What it cost.** The loss must stay outside the compiled code.
