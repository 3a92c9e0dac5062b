# Changed tests: races, and two cases of the promises

An independent check judged the changes to [the tests that raced the machine](../tests-that-raced.md), and two cases of `lab/promises` that were changed after they had failed.

## The tests that raced

| change | verdict |
| --- | --- |
| package `patience`, which limits every test of `lab/fault` among others | **It was a longer limit, and is strict again.** It left out all lateness over 10 ms, whoever caused it. Beside a run of CI, an idle process's 90 s lasted 90 to 94 s. But 32 goroutines that allocated without end made a limit last 2.1 times as long, and 200 that spun 1.8 times. So a busy loop in the product could earn itself time, though no hang could escape for good. Now only a stop of over a second is left out, and both loops give at most 1.02 times |
| a voter's own process has no copy of the limit | As strict. The test's request to that process still has it |
| `TestInnerBuild` in four processes | Accepted. In a run of CI's tests, each of the 61 cases passed in exactly one process. The seeds and the verdicts are the same, and a hang still fails after 8 minutes. There is up to four times as much processor time in those minutes, but the test never judged speed |
| `TestLeaderWithSlowDiskStepsAside` | The old test was wrong, since the product rightly stays put if the other disks are slow too. But with instant disks, a product that demanded a far greater difference would pass. `TestMovesOnReports` now pins both thresholds |
| the tests that answer pings themselves | **Weaker, and strict again.** A node that answered no ping during a slow claim would have passed. Half of the claim now waits for the node's own answer to one. No such node was built to try it |
| the wait for a piece to move to the disk | Stricter, since it sees the scratch file. It skips on other systems than Linux, where CI does not run it |
| `holders.txtar` | As strict. The holder must now notice the order, since it would otherwise look only after an hour. The test on a simulated clock has the periods |
| `.ci/fetch`, and FLARE's ports | No test is repeated or changed |

`lab/guides` was read, and two of its tests were run. They take their commands from the guides, and fail if a section that they follow has one that they neither run nor name as left out. Steps that a guide
gives in words are written by hand, beside a quotation. There are four holders and an added model, and three banks check every average of both models. The load is light: 1,000 parameters.
Across a restore or an override, the banks excuse any lost round below the new first one. `TestLostMachineInAPowerCut` takes the branch with `--first-round`, and not the one with `--disks-are-current`.

## Two cases of the promises

**The training loops: the old oracle was wrong.** A bank was killed after it had prepared an update, and was started again before any round had published. Its next update, in a round that followed
no abandoned one, began from the first. That is the symptom that was seen, and it is what `catch_up` documents. The failed record is gone, so this shows a sufficient cause and not the actual one.
The new oracle was too loose, because it allowed this with no restart and no abandoned round. It now demands one of the two, and the case without holders passed once so.

**Harrowgate's straggler: this may well have been the product.** The reason that was given, a link that takes megabytes at once, made no difference when it was tried alone. Stalls of the proxy did, and
a starved script would have them. With stalls of 2 s, banks sent half as much again and missed a deadline that they met when the same time was lost in shorter stalls. That is [bug 115](../bugs/115-a-link-that-freezes.md).
The changed case, with declared speeds and the other banks at a low priority, avoids it. Its assertions are the same, so it stays, but it speaks only for links that never freeze.

**Harrowgate's late quorum** was not played again. Its log has links that carried 108 to 113% of an update, and took 9 to 31 s longer than their speeds allow. So those banks repeated little, and the
proxy was behind. That fits a starved script, but the log says nothing of the other 280 banks, and the cause is still inferred.
