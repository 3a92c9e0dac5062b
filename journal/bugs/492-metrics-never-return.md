# Bug 492: After one missed step, Flower's metrics never return

Status: fixed.

**Found by** a second independent tester of the clients (`flower_metrics_never_return`).

**How it showed.** One evaluation failed, and no later step had averages.

**The cause.** The next answer completed the round that had been left open. A slow bank chose its round after training, and so left the next one open in the same way.

**The fix.** A bank chooses the round before it trains, as in FLARE. A task can also begin late, so after a step that only some banks have answered, the server has all of them complete that round.

**The test** is `test_metrics_return_after_a_step_that_a_bank_missed`.

**What it cost.** Nothing. The step after the missed one still has no averages.
