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

An independent check made each file of a real node's kit fail to be read, one at a time. The node waited every time. It did the same to files in the data folder, and **a founder still exited if its genesis could not be read**.
By reading, so did a node that could not list its data folder. Both are now read together with the kit, so the node waits for them too.
`TestAFounderWaitsForADiskThatFailsToReadItsGenesis` failed before that. No test has the listing fail, and nobody else has checked this change.

A node whose disk fails a read in the ledger's own folder still exits, as it does whenever its ledger fails. Its service manager starts it again.
