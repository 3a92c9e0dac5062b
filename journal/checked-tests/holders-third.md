# Changed tests: kept sums, an existing etcd, and the restore guide

An independent check compared each with its old form.

**`TestBanksMendARoundWithKeyHoldersThatIsLostBeforeAnyFetch`** is stricter. It has the old steps and is no longer expected to fail. It also restarts every holder, and checks the average.

**`external-etcd.txtar`**: the old script was wrong, and the system should stay as it is. It wanted a key from two restarted nodes of three while the third was dead.
To each of the two, that looks the same as having a disk from before a restore beside a liar, where [bug 45](../bugs/45-old-key-after-a-restore.md#with-an-existing-etcd) forbids naming a key. No node can do both.
A node's own note cannot settle it, since an old disk has the same note.

The new script keeps every old step and limit. Two nodes still give a receipt with the third dead, and the average still has the update from before the kills.
It no longer shows that two nodes can start by themselves. That is availability which the mend has cost, and `docs/operations.md` says so.
Killing the third node is no race, since `dev start` waits until all are ready, and a node is not ready until it has heard two others.
The step that expects no receipt does not look at the reason. Bug 45's own tests show that no key is named.

**`TestRestore`** in `lab/guides` now leaves out the guide's `sealedsum submit`. It is as strict: it runs every command that it ran before, and fails if the guide loses that one or gains another.
The new step is for banks that trained from different results, and `test_after_a_restore_banks_of_which_no_side_is_a_quorum_agree_on_one_model` follows it.
That test submits through the Python package and does not quote the guide, so it would not notice a change to the guide's words.
