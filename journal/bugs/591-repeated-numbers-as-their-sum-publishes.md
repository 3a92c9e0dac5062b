# Bug 591: numbers that are repeated just as their sum publishes can go to other banks

Status: fixed.

`make test` found it at ed4ec82b, on two overloaded cores: `test_numbers_that_are_submitted_again_are_summed_only_among_the_same_banks` once got no refusal. No sum is wrong, but a guard of promise 12 was skipped.

**The steps.** A bank sends the same integers to round 2, while round 1 has yet to publish. It looks for round 1's manifest, to sign for that round's banks, and finds none. Round 1 then publishes, and round 2 opens.
The later check of the bank's earlier offers finds the manifest and the receipt, and is satisfied. So the numbers go to round 2 for any quorum of banks, and two sums may differ by one bank's numbers.
A call that gives `among` itself was not affected.

**The cause.** Two checks read the same round at different times, and the first left to the second a case that the second took for settled.

**The fix.** The first check notes that it could not see a round which may yet publish. If all other checks then pass, nothing is sent, and the call starts again. Every other refusal stays as it was.
Asking for round 2 before the first check would have narrowed the gap, but not closed it, since nodes learn of a publication at different times.

**The test.** `TestNumbersThatAreRepeatedAsTheirSumPublishesAreHeldToItsBanks` holds the bank's call while round 1 publishes. It fails every time without the fix. The Python test is unchanged.
