# Bug 383: With two callbacks, a restart sends an old base as a new one

Status: fixed.

**Found by** an independent tester of the training connectors ("training 5").

**How it showed.** A Trainer shared two parts in two models. After a restart it undid a whole round of the first.

**The cause.** Each head holds the other's base. The second was restored after the first had caught up.

**The fix.** The process remembers which tensors another of the bank's models shares, and no head overwrites those. What neither shares comes from the head whose file was written last. Refusing a second callback was rejected, since that set-up worked until a restart.

**What it cost.** Nothing.

**The test** is `test_a_second_callback_does_not_set_the_base_of_the_first_back`.
