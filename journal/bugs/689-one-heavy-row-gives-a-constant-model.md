# Bug 689: One heavy row gives a constant model

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** Rows were weighted by their amount, and one payment had 9% of the weight. Every tree was a single leaf.

**The cause.** The floor on a leaf and the scale of the noise were both Σx²/Σx, which one row can decide.

**The fix.** The floor counts rows (690). The members count their gradients by size, and the limit on a row is never above what about ten rows reach. After the first, those counts have noise too. Heavier rows are weighted down, in the leaves too, since less noise would otherwise show them.

**The test.** `test_heavy_weights_do_not_drown_the_other_rows`, and the table `outlier` in `test_what_histograms_show.py`.

**The cost.** Up to nine of the heaviest rows count for less than their weight in the leaves, and more if the weights have a heavy tail. See [the journal](../trees-on-rare-fraud.md).
