# The changed test of a link that freezes

The mend of [bug 115](../bugs/115-a-link-that-freezes.md) changed one test, `TestAPieceCrossesASlowLinkThatFreezesForSomeSeconds`. **It is stricter than before.**
It lost its mark as a known bug, kept its freeze of 3 s, and gained freezes of 2 and 9 s. Its link, its piece and its assertion are the same.

An independent check saw it fail with the mend switched off, and pass five times with the race detector. It runs on a simulated clock, so the machine's speed does not matter.
It has three sound nodes, so it does not show the case with a dead one, which is still open and now has its own test.
