# What was seen only once, and the gaps in the tests

These were listed among the known issues of 0.1.0. Users can do nothing about them.

## Suspected, or seen once

No test shows these. [The table of known bugs](known-bugs.md) has each by its id.

| id | what may be wrong |
| --- | --- |
| K30 | A node may exit without a message a few seconds after it starts |
| K31 | With rounds of under 2 s, the status may never call a disk safe to take away |
| K32 | One of the guides' procedures may fail. Their test failed once, at an unknown step |
| K91 | A `publish` to two models may hang. One did not end in 150 s |
| K35 | Rounds may stall when nodes are drained while others are lost. This was seen in five simulated runs, and is thought to be fixed |
| K85 | The ledger may stop while the nodes' addresses are changed one by one |
| K89 | A bank that has used up its download budget may make the ledger look slow, so that other banks wait |
| K92 | In simulation, the voters acknowledge a fifth fewer writes than they once did |
| K93 | A key's id has only 128 bits, and a TLS session may keep a replaced certificate in use |

## Gaps in the tests

| id | the gap |
| --- | --- |
| K60 | [The final check](final-check.md) has no evidence for over half of the listed promises, and gave the released code fewer than half of the 3,000 faults that were its aim. Two of [the simulated runs](seeds-before-the-release.md) still fail, because three nodes go at the pace of a very slow disk, and one because its checker takes a cluster that is starting for one that has stopped. The simulated ledger never loses a write, so no seed tests the wait for a third log |
| K82, K95, K96 | Some fixes, faults and platforms have had [no independent test](who-checked-what.md) |
| K59, K68, K69, K72 | The simulations and the checker of the promises tolerate more failures than they need to |
| K62, K75 | The overload tests need an idle machine, and are too small to test the limit on memory |
| K63, K73, K74 | CI catches five deliberately planted bugs only with seeds that were chosen for them. The simulation of compromised nodes takes no backup, and one of its seeds once gave two different runs |
| K76, K77 | CI skips the longest fault campaigns, and the last run of the mutation tests is old |
