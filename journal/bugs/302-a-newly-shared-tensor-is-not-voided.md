# Bug 302: A fetch that is cut short leaves the old values in a tensor that has become shared

Status: mended. It was never released.

**The cause.** `fetch(into=)` [voids](287-a-fetch-leaves-a-mix-of-rounds.md) the shared tensors that it has not finished. It went by the layout that the `Bank` had last heard of, so after a new shape a mix of two rounds could pass for a model.

**The fix.** If `into` has other tensors that could be shared, it reads the fetched round's own layout from the state folder. Voiding the local ones too was rejected: `submit` does not check those, and would have kept the NaN.

**The test** is `test_a_fetch_that_is_cut_short_voids_a_tensor_that_has_become_shared`.
