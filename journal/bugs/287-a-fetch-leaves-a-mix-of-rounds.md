# Bug 287: A fetch into the model that is cut short leaves a mix of two rounds

Status: mended.

**How it showed.** `fetch(into=...)` was interrupted while it wrote. Some tensors had the new round and the others the old values, and `submit` took them.

| option | verdict |
| --- | --- |
| keep a copy, and go back or forward to a whole model | Not built. It writes and reads 4 more bytes a value in every fetch, and a second interrupt or a failed device still leaves a mix |
| remember the failure in the `Bank`, and refuse the next `submit` | Not built. Training would go on from the mix, and a saved file or another process would not know |
| **mark the tensors themselves** | Chosen. It costs one value for each tensor |

**The fix.** Before the first shared tensor is written, the last value of each becomes NaN, or the largest int64. Only the tensor's last block replaces it, so even a kill leaves something that `submit` refuses.
A call that fails also fills each unfinished tensor with that value, so that a loss is NaN at once, and logs an error. Fetching again mends it. A failure before the first value leaves the tensors alone.

**The test** is `test_a_fetch_that_is_cut_short_leaves_no_mix_of_rounds`.
