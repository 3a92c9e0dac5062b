# A calendar of its own, for tests in which a certificate expires

**The problem.** Four tests gave out real certificates that lasted 5 to 60 s, and had to do something before those ended. On a slow
machine they could lose that race. A virtual machine that is paused loses it at once, since its wall clock then jumps, by up to 80 s in
our runs. One such failure costs a whole run of CI, and shows no bug.

| option | why not, or what it costs |
| --- | --- |
| longer certificates, and longer waits | the race stays, and CI takes longer |
| a clock that the product takes as a parameter | a test hook in production code, and Go's TLS and etcd would still read the real clock |
| **a patched copy of Go's package `time`** | everything is compiled once more, which took about 14 minutes of processor time together with the ordinary build |

**The choice.** `clustertest.RanOnOwnCalendar` builds the test and the programs again, with one line added to `time.Now`. That line adds a number
of seconds from a file which all the processes map. The certificates now last 20 minutes. The test waits for the events that must come before their
end, and then calls `SkipTo`. The simulation already patches Go's runtime in the same way.

The tests are `TestTwoYearsOfAFederation`, `TestRenewalWithoutDowntime`, `TestANodeWhoseCertificateHasExpiredIsNotReady` and `expired-nodes.txtar`.
They demand the same outcomes as before. The last two have left `make test`, and still run in CI.

They no longer demand that a renewal is picked up within a minute. Two tests on a simulated clock do that instead. `TestANodePicksUpARenewalAtOnce` gives a node
0.1 s, and failed with a planted delay of a second. `TestHowSoonAHolderLooksForARenewal` gives a key holder a second after an order, 5 s if its certificate has 100 s left, and otherwise an hour.
So `holders.txtar` no longer needs a certificate of 100 s.
