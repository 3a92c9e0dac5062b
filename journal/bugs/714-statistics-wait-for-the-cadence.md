# Bug 714: with a cadence, metrics halve the pace of a Flower run

Status: fixed.

An independent tester of the clients found it at 52238234. With a cadence of 30 s, a round took 58 s.

**The cause.** A summed model took the first model's cadence, and each of Flower's rounds needs two sums.

**The fix.** A summed model that is added with the default quorum, which is every bank, has no cadence unless it is given one.

**The test.** `test_a_model_for_statistics_does_not_wait_for_the_cadence_of_training`.

**What it cost.** A model that exists needs `sealedsum settings --model NAME --cadence 0`.

**The attack.** None has been made yet.
