# Bug 255: A bank loads the clipped stand-in of a constant

Status: partly mended.

**How it showed.** A frozen parameter of 20 came from the file of initial weights, and the bound was 8. After a restart the model had 8, with no error.

**The cause.** A constant beyond the bound [is sent clipped](../roles.md#constants), and each bank keeps its own values. Once a round had published the file was not read, so the bank had none.

**The fix.** The file is read at every start, if it is there and fits. A buffer or frozen parameter whose average has values at the bound is refused by name, unless the bank has a constant for it,
or has those very values in its model or its last update. A bank also remembers the lowest bound that it has seen. While the average of a constant lies between its own values and those clipped to that bound,
it keeps its own, so a late update for the old bound does no harm.

**What remains.** Nothing in an average says that a tensor is a stand-in. A plain `fetch` gets the clipped values, and so does a program that lacks the constant and has it as a trained parameter or in a dictionary without `buffers=`.
After the bound is raised, a bank loads the blend of a round that has a late update if it lacks the constant, or has never seen the old bound.
The refusal also stops a newcomer whose frozen base has weights that `clip=True` took to the bound, until it loads the average itself.

**The tests** are in `python/tests/frameworks/test_constants_beyond_the_bound.py`.
