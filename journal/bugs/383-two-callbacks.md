# Bug 383: With two callbacks, a restart sends an old base as a new one

Status: fixed.

**Found by** an independent tester of the training connectors ("training 5").

**How it showed.** A Trainer shared two parts in two models. After a restart it undid a whole round of the first.

**The cause.** Each head holds the other's base. The second was restored after the first had caught up.

**The fix.** The process notes when a head is loaded over another model's base. A callback then loads its base again at once, and `exchange` refuses until `catch_up` has.

**What it cost.** One more fetch at such a restart. What no model shares comes from the head of the last to join.

**The attack** found that a first fix lost heads: [bug 446](446-a-second-model-loses-its-head.md).

**The test** is `test_a_second_callback_does_not_set_the_base_of_the_first_back`.
