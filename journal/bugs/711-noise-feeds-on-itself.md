# Bug 711: The noise of unfinished trees feeds on itself

Status: fixed.

The benchmark of generated tables found it in the fix of 689, before any release.

**The steps.** With heavy weights and 494 categories, a regression's error rose from 465 after 30 trees to 3,470,350 after 100. The job was refused, since its loss had risen.

**The cause.** A split is chosen partly for its noise, which went into its first values, and so into the next trees' gradients. Those set the limit, and so the next noise.

**The fix.** A first value keeps only the share of its gain that noise could not have given. The leaves' limit follows the finished trees alone, and bounds that of the splits.

**The test.** `test_the_noise_of_unfinished_trees_does_not_feed_on_itself`.

**The cost.** A second count of the gradients in each step.
