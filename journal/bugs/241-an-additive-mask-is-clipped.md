# Bug 241: An additive mask is refused or clipped

Status: mended.

**How it showed.** A causal mask of `-inf` was refused as divergence. With `clip=True`, one of -1e9 became -8 for good.

**The cause.** A constant was checked against the bound like a weight.

**The fix.** A [constant](../roles.md#constants) beyond the bound is sent clipped and never loaded, and no other buffer is clipped.

**The tests** are in `python/tests/frameworks/test_buffers.py`.
