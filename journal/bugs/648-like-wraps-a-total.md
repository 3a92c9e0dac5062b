# Bug 648: `Aggregate.like` wraps exact totals

Status: fixed.

An independent tester of the clients found it at 52238234. Three banks sent 900,000,000 in a leaf of int32, and got -1594967296.

**The cause.** It cast each result to the leaf's type, unchecked.

**The fix.** It raises `BadRequest` if a total would change, or an average would become infinite.

**The test.** `test_a_tree_gets_no_total_that_its_leaf_cannot_hold`.

**What it cost.** One comparison for each leaf.

**The attack.** None has been made yet.
