# Bug 660: `NoWorse` is blind in the first round after a revert

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. It adopted a base with a loss of 0.485, after 0.157.

**The cause.** The scores were dropped, and a base passed if there were none.

**The fix.** `accept` is called for a base that is not judged too, and its scores are kept. If the last base has none for any other reason, it is loaded and scored first. See [the design](../one-state-for-a-base.md).

**The test.** `test_the_round_after_a_revert_is_judged` and `test_a_rule_that_is_new_scores_the_last_base_first`.

**The cost.** One more call of `accept` after a revert, a restore or a first start.

**The attack.** A tester that wrote none of this, which was a model, found that a start with `accept=lambda candidate: True` left empty scores, which counted as scores. They now name the rule that gave them.
