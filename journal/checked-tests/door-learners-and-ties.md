# Changed tests: the door's waits, the voters' clocks and tied tensors

A model that wrote none of these changes judged them by reading. It wrote and ran the new tests in the first two rows.

| test | the change | verdict |
| --- | --- | --- |
| `TestIdleGateHoldsNobodyForLong` | Removed with the gate. | Back with the old limits, as two tests. **The door misses the 3 s** ([bug 269](../bugs/269-an-idle-door-is-slow-to-open.md)). |
| `TestOnlyTwoNodesShutTheGateAndOnlyForAWhile` | Removed with the gate. | Back for one slow node, and **the door fails it** ([bug 270](../bugs/270-one-slow-node-shuts-other-doors.md)). A second test has the door open again when the work ends. |
| The voters' simulation | A learner's clock ticks. | Right. etcd ticks every member, and Raft lets no learner stand. A learner now gives votes that it used to refuse, so more elections are checked. No limit, seed or oracle changed. |
| The voters' simulation | A voter stands after 30 silent ticks at the latest. | Right. Raft draws 15 to 29, and the simulation had no upper limit. One difference: a second attempt has a head start, as before, so it now comes within 23 ticks, where Raft may take 29. Limits on time are that much easier after a failed election. |
| `TestWhenAMemberWithoutALeaderLeavesItsCluster` | It passes the other voters in place of their number, and has three more cases. | Stricter. The old cases have the same reports and answers. |
| `TestTiedWeightsComeBackEqualUnlessTrainingHasPartedThem` | It wants the middle of three tensors, and not a copy of the first. | As strict, for a new rule. The values are exact, one case lies on the limit and one beyond it, and the tensor that is not tied must still not move. |
| `TestNoiseMakesNoVarianceNegative` | It says that the plan has room. | As strict for such plans. Without room only running variances are raised, which is a change of the product and has its own test. |
| The two tests of the survey in `files_test.go` | Three more tensors. | Stricter. The count of 57 is the old 55 and the two new values. |
