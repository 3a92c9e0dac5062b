# Bug 269: An idle node takes 8 s to let in 500 banks that send nothing yet

Status: mended.

## How it showed

The gate of 51b61273 had a test that 500 such banks are let in within 3 s. It was removed with the gate. Written again for the door, it takes 8.4 s of virtual time on a node that has just started.

## The cause

There are two places at first. A place whose bank sends nothing comes back after a second, and then counts twice, up to 128. So the banks pass in waves of 2, 4, 8 and so on, a second apart.
By reading, a node that has stored a piece quickly needs about half as long.

## The fix

A node is idle if no piece is arriving, none was stored in the last 5 s, and its processor is not short. The first banks of a line get their full second.
If the node is still idle then, it keeps a place for only 150 ms, until a piece comes.

A first version hurried from the start. Real banks need a moment for their first piece too, so more of them came at once, and slow disks gave 53 and 55 receipts at ten times their capacity, against 58 and 60.

## The tests

`TestAnIdleDoorHoldsNobodyForLong` has the old gate's limit of 3 s, and `TestAnIdleDoorSpreadsARushOutAndLetsAllIn` its lower limit.
