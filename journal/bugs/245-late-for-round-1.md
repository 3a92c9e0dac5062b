# Bug 245: An update that misses round 1 is dropped despite max_lag

Status: mended.

**How it showed.** With `max_lag=1`, the log said that the bank had not called `catch_up`, though it had.

**The cause.** Round 0 stood both for the initial weights and for a model that had never caught up.

**The fix.** The bank remembers that no round had published when it began. Its late update counts, unless round 1 shows [another start](../common-start.md).

**A wrong first fix** let any such update in. The simulation with a liar then exposed a bank in 2 of 40 seeds: where banks first send the untrained weights, which all know, a late one fills
round 2's quorum and hides nobody. So an update that equals the initial weights still may not be late.

**The tests** are in `python/tests/frameworks/test_first_round.py`.
