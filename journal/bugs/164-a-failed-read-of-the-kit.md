# Bug 164: A node exits if its disk fails a read of its kit

Status: partly mended.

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
`TestAFounderWaitsForADiskThatFailsToReadItsGenesis` failed before that. No test has the listing fail.

A second independent check had chosen system calls of a real node fail as it started, one file or folder at a time. The node waited when it could not list its data folder or read its key.
It stayed up when it could not list the ledger's folder. But it exited in the cases below.

## What is left

The node waits only during the first step of its start. It still exits if the disk fails one of these:

- a read of `peers` or `relied` in the ledger's folder;
- the listing of its store;
- a later read of the kit's `genesis.json`, after the first has worked. By reading, the same holds for its certificate and key, which the ledger reads again.

By reading, a running node also exits if a failed read halts its ledger.
§F11 allows none of these exits: it names a ledger that cannot be *written*. Under failing system calls, the check of the promises used to excuse any exit that said "the ledger failed". It now excuses only one that names a failed write.

After those exits the node started again and rounds went on. Run nodes under a service manager that restarts them.
No fix has been tried, for lack of time. The node could repeat all of its start after an I/O error. `TestANodeWaitsForADiskThatFailsToReadItsLedgerFolder` shows the first case, and is expected to fail.
