# Bug 580: A draining node says that working rounds have too few witnesses

Status: fixed.

**Who found it.** An independent tester of the core, a model, on real processes.

**How it showed.** One of four nodes was draining, and another was dead. Rounds went on, but the draining node's status said that they waited, and offered a revocation.

**The cause.** A node always counts itself as staying, so it wanted three witnesses where the others wanted two.

**The fix.** For the status, it counts as the others do. What it confirms and signs is unchanged.

**The test** is `TestADrainingNodeOfFourAwaitsNobodyWhileTwoOthersWork`, which failed before. The fix costs nothing, and has had no independent attack.
