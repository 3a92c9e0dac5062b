# Bug 371: Some noise of adaptive clipping follows `torch.manual_seed`

Status: fixed.

**Found by** an independent tester of the training connectors ("training 13").

**How it showed.** With `PrivacyEngineAdaptiveClipping`, two runs with one seed got the same clipping bound.

**The cause.** That engine draws noise in `backward`, and the budget replaces the randomness only in `add_noise`.

**The fix.** The budget takes only the eight classes of optimizer that `make_private` returns. That engine uses one of them, so it is refused at its first step, before a weight changes. Giving it better noise was rejected: Opacus's own comment says that it also leaks the size of a Poisson batch.

**What it cost.** A subclass of an optimizer is refused, even a harmless one.

**The test** is `test_noise_that_the_budget_cannot_vouch_for_changes_no_weight`.
