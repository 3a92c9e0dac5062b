# Tests that raced the machine

An independent check ranked the tests that a slow or paused machine could fail with no bug. One such failure costs a whole run of CI. No number in a limit was raised. [An independent check](checked-tests/steady.md) has judged each change.

| test | its race | now |
| --- | --- | --- |
| all that use `clustertest.Context`, `eventually` in the scripts, and the voters' waits and writes | a limit of 3 minutes or 90 s on the ordinary clock | The same limit from package `patience`, which counts only the first second of each stop of the test's process. A voter's own process no longer has a copy of the limit. On a machine that is never paused, it is the old limit. One that is starved, or has a slow disk, can still use it up |
| `holders.txtar` | a certificate of 100 s | It lasts a day, and [a simulated clock](own-calendar.md) times the holder |
| `TestLeaderWithSlowDiskStepsAside` | the other nodes' last 15 fsyncs all had to take under 120 ms | The kernel answers theirs at once, without the disk. The slow node and the product's thresholds are as before |
| `TestSlowClaimGetsItsReceipt`, and the other tests of one slow request | the client gave the call up if a ping took 1.3 s | The test answers the pings itself. Half of the slow claim waits until the node has answered a real one, however late |
| the two tests of a piece that moves to the disk | they had to see, by polling, a state that lasts a second | They wait for one that lasts: the scratch file is open, and the node holds no memory. That needs Linux |
| `TestInnerBuild` | all the planted bugs, one after another, in 8 minutes | Four processes share them, side by side, within the same 8 minutes |
| downloads from the package registries | an answer that was cut short ended CI | `.ci/fetch` tries a download three times. No test is tried again |

`TestAckAgainKeepsToTheMemoryLimit` still compares resident sizes, with a margin of 100 MiB. It has not been seen to fail: with the race detector on a loaded machine, five runs used 25 to 36 MiB of that margin.
Its first storm, which sets the baseline, now repeats a call that gets no answer, since a stall could otherwise have cut that storm short. Two of the five runs had that change. The sizes still depend on the collector, so a failure is not ruled out.

## A booked port that was taken

Once, a node of a Python test could not listen on a port that its cluster had booked. FLARE's simulator ran beside it. For its inner listeners, FLARE draws any free port from 1025 up, and so can
take one that is booked and not yet bound, or whose node is down for the moment. That fits what was seen: the third port of a block was taken, and the first two were not. It is the only such
source that a reading found, but the clash was not reproduced. In the tests, FLARE now draws from 61000 up, above both the booked ports and those of outgoing connections.

## A renewal that the banks had no time to pick up

`TestTwoYearsOfAFederation` failed once with `expired certificate` at six banks. A bank picks up its renewal before its next upload. So the test publishes a renewal, waits for two more rounds, and only then skips
past the old certificates' end. It counted those rounds by their numbers. But the second renewal follows an abandoned round, so it waited only for round 11, to which those banks could have uploaded already.
The test now counts rounds that publish. Its limits and assertions are the same.
