# Tests that changed with the one queue

[The design](../one-queue.md) changes how every test is started. No test was removed, and no assertion, limit, workload or seed changed. Nobody else has checked this list yet.

| what | the change | why it is as strict |
| --- | --- | --- |
| every Go test | It has its own process, cores and network. The limit of 2 hours, or 30 minutes with `-short`, is now for each test and not for its package | The runner fails a listed test that gives no verdict. Limits inside tests are the same |
| most tests | Their temporary files are in memory, if the machine has room | Faults of disks are made from outside the process. The packages in `onDisk` stay on a disk, and a test that skips in memory fails CI |
| `lab/simulation`, `TestMain` | `runApart` is gone. With `-short` it lists only the one test that it runs | The runner gives each test a process |
| `lab/simulation/testdata/runtime.txtar` | Running a timer no longer frees the turn | It only takes away a choice that the machine made. `TestRunningATimerEndsNoTurn` fails without it |
| `clustertest.Binaries` | It takes the runner's programs, which have the same mended timers as the tests | The mend touches only timers in a `synctest` bubble, and programs have none |
| `clustertest.RanOnOwnCalendar` | It compiles on all the cores that it has, and not on four | The test's own cores now bound that |
| Python's tests | They run by parts of files, and not under xdist. Flower's also run with a new release | The runner fails a collected test that gives no verdict, and a file that skips itself whole |
| `TestANeighbourIsMarkedDownOnceItHasBeenUnfitForLongEnough` | It expects `other=b` in the log, and not `node=b` | The log line now names the marked node under that key |
| `TestARepeatedRecoveryIsNoSlip` | It passes an empty certificate, and not nil | `Recover` now reads the certificate, which every real call has. The assertions are the same |
| `TestADiskFromATrialDoesNotBringTheTrialsOrders` | Its override comes with a permit | An override with a first round now needs one. The assertions are the same |
| the second bank of the conformance tests | It takes kits of version 5 | That is the present version. It passes with no other change |
