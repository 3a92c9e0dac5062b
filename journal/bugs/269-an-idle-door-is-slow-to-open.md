# Bug 269: An idle node takes 8 s to let in 500 banks that send nothing yet

Status: open. It costs only time.

## How it showed

The gate of 51b61273 had a test that 500 such banks are let in within 3 s. It was removed with the gate. Written again for the door, it takes 8.4 s of virtual time on a node that has just started.

## The cause

There are two places at first. A place whose bank sends nothing comes back after a second, and then counts twice, up to 128. So the banks pass in waves of 2, 4, 8 and so on, a second apart.
By reading, a node that has stored a piece quickly needs about half as long.

## Why it is not mended

The door cannot tell these banks from those whose load is about to show. More places, or quicker growth, is what it was built to avoid on a slow disk, so either needs the overload runs again.

## The tests

`TestAnIdleDoorHoldsNobodyForLong` has the old limit, and is expected to fail. `TestAnIdleDoorSpreadsARushOutAndLetsAllIn` keeps the old lower limit, and fails if the rush grows to over 10 s.
