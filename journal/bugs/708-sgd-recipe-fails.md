# Bug 708: The documented rounds of SGDClassifier fail in round 2

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** The page described the loop without showing it. Loaded as in its other example, the average made `partial_fit` raise `TypeError`.

**The cause.** An average is float32, and `partial_fit` needs the rows' type. Its default steps also pass the bound.

**The fix.** The page shows the loop, and both examples convert the average. The tester's script has the old example's lines, and so still fails. Its control has the new ones.

**The test.** `test_whole_guide.py` runs the page.

**The cost.** None.
