# Bug 255: A bank loads the clipped stand-in of a constant

Status: mended.

**How it showed.** A frozen parameter of 20 came from the file of initial weights, and the bound was 8. After a restart the model had 8, with no error.

**The cause.** A constant beyond the bound [was sent clipped](../roles.md#constants), and each bank kept its own values. Once a round had published the file was not read, so the bank had none.

**A first fix** refused averages at the bound, and had each bank remember the lowest bound that it had seen. But nothing in an average says that a tensor is a stand-in, so a plain `fetch` still got the clipped values.

**The fix.** Stand-ins are gone, with all that tried to recognize them. A shared constant beyond the bound is refused by name, with `clip=True` too. The error gives both ways on: a larger bound, or `--local`.
Few will meet it: `shared_tensors` leaves additive masks out, a file's masks are proposed as local, and the bound is fitted to the rest.

**The tests** are in `python/tests/frameworks/test_constants_beyond_the_bound.py`.
