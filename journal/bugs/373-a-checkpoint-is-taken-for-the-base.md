# Bug 373: A resumed checkpoint is taken for the base

Status: fixed.

**Found by** an independent tester of the training connectors ("training 6").

**How it showed.** After a resume, FedAdam's first step was 0.007 off, and `clip=True` refused a weight that training had taken past the bound.

**The cause.** The half-trained model stood for the base.

**The fix.** [One path for every restart](../one-restart-path.md). The base is the fetched round, or the recorded initial weights.

**What it cost.** Every resume, and every `round=`, fetches one round.

**The tests** are `test_fedadam_steps_from_the_initial_weights_after_a_resume` and `test_a_weight_that_passed_the_bound_before_a_resume_is_clipped`.
