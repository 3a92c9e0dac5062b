# Bug 691: With hundreds of categories, the joint model is worse than one bank alone

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** With 500 merchant categories the precision-recall area was 0.069, against 0.327 pooled.

**The cause.** A category below the floor got the rank 0, and all were below it.

**The fix.** Every category is ranked, by its G beyond the node's over a smoothed H. Ranking gathers the loudest noise, so such a split has a larger handicap.

**The test.** `test_hundreds_of_light_categories_are_ranked`.

**The cost.** None that was measured.
