# Bug 255: A bank loads the clipped stand-in of a constant

Status: partly mended.

**How it showed.** A frozen parameter of 20 came from the file of initial weights, and the bound was 8. After a restart the model had 8, with no error.

**The cause.** A constant beyond the bound [is sent clipped](../roles.md#constants), and each bank keeps its own values. Once a round had published the file was not read, so the bank had none.

**The fix.** The file is read at every start, if it is there and fits.

**What remains.** Nothing in an average says that a tensor is a stand-in. So a program that neither makes the constant nor has the file gets the clipped values, as a plain `fetch` does.
If the bound is raised to fit the constant, and a late update for the old bound shares a round with one for the new, the punctual bank loads their average.
Keep such a constant private, or choose a bound that fits it.

**The tests** are in `python/tests/frameworks/test_constants_beyond_the_bound.py`. Two are expected failures.
