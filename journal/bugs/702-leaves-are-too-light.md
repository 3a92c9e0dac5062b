# Bug 702: Leaves are lighter than min_child_weight, and some have no row

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** In a default regression, 145 of 2,286 leaves had under 40 rows, and 13 had none.

**The cause.** The floor allowed for the noise of one bin. A side adds up many, of a histogram that may come from several subtractions.

**The fix.** A child must pass the floor by four deviations of its own total's noise. That is a matter of chance still, but the tester's table now has no leaf under 50 rows.

**The test.** `test_noise_makes_no_leaf_seem_large_enough`.

**The cost.** A split in the middle of a column needs about 60 to 100 rows on each side.
