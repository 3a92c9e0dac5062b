# Bug 256: Banks that started alike are told that they did not

Status: partly mended.

**How it showed.** Two banks had one weight and one start. One took 2 steps, and the other 100, which forgot the start. The first got `BadUpdate` in place of round 1.

**The cause.** [The check](../common-start.md) took a bank's weight for the length of its training.

**The fix.** What has replaced the start counts as training if it points the way of this bank's own. [The attack](../attack-on-training.md#unrelated-initial-models) has the numbers.
A bank that has not trained in round 1 has nothing to compare with, and never refuses. So if no bank trains in round 1, nobody notices unrelated starts, and no training is in that average.
A first try asked that of the centred values, and took a shift of all weights for no training.

**What remains.** The check is statistical, so a bank that trains very little can still be refused, as in 3 of the attack's 108 federations with 2, 50 and 50 steps.
Nothing is lost: the error says how to go on, and a pinned digest turns the check off.

**The tests** are in `python/tests/frameworks/test_first_round.py`.
