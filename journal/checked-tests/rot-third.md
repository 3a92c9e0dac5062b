# Changed tests: rot in the ledger

An independent check of what changed with the mends of [bug 122](../bugs/122-no-leader-after-rot.md) and bug 121. All the changes stay.

**The rig no longer rots the last sound copy of the ledger.** The old rig was wrong, though the workload was never seen to fail for that. It could rot every copy, which
no promise covers. The new one aims as before unless its target has the only copy that it has not rotted. It still rots two of three at once, which is the case of bug 122.
It cannot hide a voter that fails to mend: the fault then never strikes, and that fails the run. The workload's file, seed and limits are unchanged.

**The planted bug "a damaged copy is installed" has a second patch.** That was needed. A new branch refuses a damaged copy before the patched one is reached, so the first
patch alone no longer plants this bug. Both are one bug under one switch, and it is caught for the right reason: "a damaged copy spread".

**`TestThePreviousLogMakesRoomOnAFullDisk`** has its old body as its first case. It is as strict.

**A failing test prints why each node waits.** That changes only output.

## Changed by this check, and checked by a second

`TestTwoRottenDatabasesOfThreeAreMended` now repeats its rot until the voter has found it, since a commit could undo a single one. Its assertions and limits are the same.

The second check agrees, by reading. The test still waits for the same role and reason, now of both voters at once. The repeated rot ends before the links heal, so it cannot strike a mended copy,
and each voter must still replace its copy exactly once. It no longer shows that a single rot is found, which `TestDamageIsMendedAndDoesNotSpread` does.

## The workloads that do not wait for repairs

With the race detector on a loaded machine, the workload with rot passed 12 times of 12, that with wiped disks 11 of 11, and that with old disks 8 of 8. So few runs cannot exclude a rare failure.

The workload that wipes disks would fail if three of its five voters were empty at once. In three timed runs, a wiped voter had its log again within about 2 s, and any three strikes spanned more than 4.5 s.
The one that rolls disks back strikes two of three voters at once, and would fail if the third had not yet received a write that those two had committed. Neither was seen, so neither was changed.
