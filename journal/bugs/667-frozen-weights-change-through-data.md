# Bug 667: frozen weights that change through `.data` get receipts

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. An adapter that was trained on wholly other frozen weights was in the next round.

**The cause.** The comparison with the founder's record ran again only if PyTorch's count of writes had changed. The head had a better rule.

**The fix.** Both use `Sight`, which also adds up the bits and samples them. A script of Flower or FLARE returns only arrays, so a change there still counts as unfreezing. See [the design](../one-state-for-a-base.md).

**The test.** `test_a_change_through_data_is_refused_and_a_restart_mends_it`.

**The cost.** One more pass over the frozen weights at a start, and 8 bytes of memory for each 1,024 values.
