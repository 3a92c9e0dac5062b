# Bug 164: A node exits if its disk fails a read of its kit

Status: mended.

## How it showed

An independent tester of the promises made some of a node's system calls fail with I/O errors. Three times that hit the reading of the kit, as the node started. It said so and exited, and worked at its next start.
§F11 allows no such exit. Nothing was lost.

## The cause

Any error in opening the kit ended the program.

## The fix

After an I/O error there, the node logs it and tries again every second. A kit that is missing or damaged still ends it, since waiting would not help.

## The tests

`TestANodeWaitsForADiskThatFailsToReadItsKit` in `internal/node/daemon` fails without the fix.

## What it cost

On a disk that has failed for good, the process stays, with no port open. Its log says why.

## The attack

Not yet attacked.
