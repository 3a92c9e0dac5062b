# Bug 194: The commands read a number with a leading zero as octal

Status: mended.

## How it showed

An independent tester of the clients found it. `fetch --round 010` wrote the average of round 8, and `submit --weight 050` was summed with a weight of 40. Both ended with no error.

## The cause

The library that reads flags takes a leading zero to mean octal. That held for every flag with a whole number, `--first-round` and `--quorum` among them.

## The fix

`sealedsum` and `sealedsumd` drop leading zeros from all such flags, in one place. `sealedsum-holder` has none. The lab's program is unchanged.

## The tests

`TestNoFlagReadsALeadingZeroAsOctal`, in both commands, tries every such flag, and fails without the fix.

## What it cost

Nothing.

## The attack

An independent check ran the tester's case again, and tried `08`, `00`, `0_1`, signs and a leading space. None was read as another number. `0x1` and `0o1` still name their base.
A search of the commands found no list of whole numbers, and no other place that guesses a number's base. It found no fault.
