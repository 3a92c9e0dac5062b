# Bug 256: Banks that started alike are told that they did not

Status: partly mended.

**How it showed.** Two banks had one weight and one start. One took 2 steps, and the other 100, which forgot the start. The first got `BadUpdate` in place of round 1.

**The cause.** [The check](../common-start.md) took a bank's weight for the length of its training.

**The fix.** What has replaced the start counts as training if it points the way of this bank's own. [The attack](../attack-on-training.md#unrelated-initial-models) has the numbers.

**What remains.** A bank that does not train at all in round 1 has nothing to compare with. Nothing is lost: the error says how to go on, and a pinned digest turns the check off.

**The tests** are in `python/tests/frameworks/test_first_round.py`. One is an expected failure.
