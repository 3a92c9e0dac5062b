# Changed tests: the bench's banks after two lost disks

Somebody who did not write the fix of [bug 226](../bugs/226-two-lost-disks-in-the-workloads.md) has checked it. That person also wrote the narrower form below.

**The old test was wrong.** If two disks are lost just after a publication, the receipts may be under 10 s old. Then §S3 promises nothing, and §S8 counts on the banks, as the real client's `fetch` does.

**The first new form was less strict.** By reading, its banks helped after the publication of any round that had such a fault, whenever that had struck. That could hide two things.

- A result that the nodes lost although the fault had come before the close, as it is meant to in the first round of `wipe.toml` and the last of `groups.toml`.
- A breach of §S3, if the fault came 10 s or more after a receipt. No workload in the repository plans that, but a user's could.

Now a bank helps only if the fault struck after the close. Its receipt must also have been under 10 s old, unless the cluster was not healthy. Before the publication the banks send pieces again as they always did, so the bench is no test of §S3 there.

No race was found. The banks' help ends before the next round uses their memory. Rounds with no such fault are measured as before. In the others, what is sent again before the last download ends counts in the bank's bytes and in the time of its last byte.

These ran with the race detector, on five cores of a heavily loaded machine.

| test | verdict |
| --- | --- |
| `TestWorkloads`, for `wipe.toml`, `rollback.toml` and `groups.toml` | Each passed twice with the narrower form. The first round of `rollback.toml` can still meet bug 7. |
| `TestBanksBringBackAResultThatOnlyTwoLostDisksHad` | It passed 42 runs of 42, and fails without the banks' help. It skips if the bench finds no two fit nodes to strike, which it never did. |
| `TestReceiptsOutliveTwoOldDisksOfThreeIfTheThirdHasThem` | 25 runs of 25 passed. It waits until the third node has the same revision, and has summed and reported both receipts. |
| `TestAResultOutlivesRotOnBothDisksBeforeTheThirdHasIt` | 25 runs of 25 passed. The rot passes over files that are deleted meanwhile. |
| `TestASecondProcessIsKeptOffARunningNodesDataFolder` | 25 runs of 25 passed. It has no fixed wait of its own, and the second process takes any free ports. |

## A check of the narrower form

A third person read 6d7caf88, and changed nothing.

**It is as strict as the test before 273781bd wherever a promise applies.** No bank helps after a publication unless one fault took two disks, and ended no earlier than 0.1 s before the close.
Even then a receipt that was 10 s old gets no help in a healthy cluster, which is the case of §S3. The round must still publish, and be read and audited.
"Healthy" is taken narrowly: one node that was down or slow at any time in the round before the fault lets every bank help, even if it holds none of the lost pieces. §S3 promises nothing then.

**By reading, its timing rules add no failure that the old test did not have**, since the old banks never helped. A result is published only after its close, so a fault that takes a published result always counts as after the close.
Two ways to fail by timing are left. One is bug 7, as above. The other needs a receipt that is 10 s old, and a third replica that still lacks its piece although the status shows every node as fit.
That would break §S3, so the test should fail then. It was not seen, and not provoked.

Without the race detector, on a loaded machine, the three workloads passed twice each, and the two new tests three times each.
