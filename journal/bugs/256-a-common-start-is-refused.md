# Bug 256: Banks that started alike are told that they did not

Status: mended.

**How it showed.** Two banks had one weight and one start. One took 2 steps, and the other 100, which forgot the start. The first got `BadUpdate` in place of round 1.

**The cause.** [The check](../common-start.md) took a bank's weight for the length of its training.

**The fix.** The statistical check is gone: banks [sign their start](../common-start.md). Before that, one more condition had left 3 false refusals in [the attack's](../attack-on-training.md#unrelated-initial-models) 108 federations.

**The tests** are in `python/tests/frameworks/test_first_round.py`.
