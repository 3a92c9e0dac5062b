# One queue for all tests

CI took 37 minutes on 32 cores, and refused two of four submissions by chance. The aim was 20 minutes, with no test dropped, retried or made weaker.

## The problem

Linting, the documents, the core's Python tests and an install of 6 GB all ended before the first Go test began. Then `go test` ran five packages at once, each with up to four tests.
A package's serial tests ran one at a time, so the longest packages set the end. Some tests compiled all of Go's library beside other tests' clusters.

## The design

`lab/runner` has two phases. The first compiles and installs everything side by side, and lists the tests. The second takes jobs from one queue, longest first.
A job is one Go test, or about 150 seconds of the tests of one Python file. It books the share of a core that it used last time, and is kept to the eight or more cores that are least booked.

| choice | instead of | why |
| --- | --- | --- |
| a process for each Go test | `go test` by package | Serial tests then run side by side, and a crash costs one verdict. A trivial test takes 1.1 s under the race detector, but only 0.1 s of processor time |
| Python by parts of files | a process for each test, or xdist | Importing the frameworks takes seconds. xdist has a queue of its own, which knows nothing of Go's load |
| booked shares | whole cores for each test | Four cores for each of 2,200 tests would leave most of the machine waiting |
| booked shares | starting a job whenever the machine looks idle | A test waits and then bursts, so that would overshoot. We did not build it |
| tests named `TestPrebuild...` | a list of builds in the runner | The patched builds are then written once, in the package that needs them |
| a network namespace for each job | only booking ports | The releases' fixtures have fixed ports, and FLARE draws any port. Without root the runner does without, and bookings work as before |
| a parent for each job, which adopts orphans | a process group | `dev up` leaves its group. Its nodes' processor time was not counted, and they could outlive a killed test |
| temporary files in memory | the disk | See below. Nine packages that are about files, or have whole clusters, stay on the disk |
| a second environment for the core's Python tests | installing the frameworks after them | The two no longer wait for each other, and the isolation also holds on a second run |

## The aim was missed

The estimate of 20 minutes assumed that cores stood idle, and that a cluster test takes 11 s of one core. But the queue kept all 32 cores busy, and with the race detector the tests need about 53,000 seconds of processor time, which is 28 minutes of them.
That figure is an estimate: about 300 tests had been measured, and the others are scaled from a run without the detector. The bookings add up to 36 minutes, and the build takes 3 more.
Without the detector, all of CI took 21 minutes, shortest first and beside other work.

Nodes took 54% of the machine in a profile, and no package had over 3% but system calls and the runtime. So scheduling cannot reach 20 minutes. Cluster tests must become cheaper: idle nodes that do less, or the federation in memory in place of processes.
The dearest are `lab/campaign` (9,000 s), Python (8,700), `lab/fault` (6,500), `cmd/sealedsum` (5,900) and `lab/simulation` (5,900).

The first whole run with the detector, at commit 4cfd5259 on a quiet machine, took **29 minutes 48 seconds**, against 37 minutes before. Its caches were warm.
It passed 4,748 tests and found three races, all in tests' own variables: two in fake nodes that a bank now calls side by side, and one in the simulation's oracle. Those are fixed.

Later runs took 26.5, 27.7 and 29 minutes, the last beside other work. That one measured every test: they need 38,300 seconds of processor time, which is 20 minutes of 32 cores with none idle, and the build takes 2 more.
Booking by those measurements would take 26.3 minutes, and the old bookings 25.8, because clusters keep their headroom. So we kept the old ones. In a profile of two fault tests, the kernel had 32% and the detector about as much, and no function of ours had 1%.

## What each change gained

All these figures come from a machine that eight other jobs were using, with a load of 100 to 900. Times on the clock are too long, and so are the processor times of clusters, whose nodes work while they wait. So no change has been timed alone on a quiet machine.

- **The disk was the first bottleneck, not the cores.** A trial ran 48 tests at once on it. It was then 95% of the time that some task waited for the disk, and 19 of 37 tests of `lab/fault` failed, nearly all on their limit of three minutes.
  The file system discards what is deleted, and had discarded 520 GB in 40 minutes. With files in memory and booked shares, the next trial ran 197 tests and none failed, though those were other tests.
- **The programs are built once.** Each of about 550 test processes would otherwise run `go build` under one lock.
- **Prebuilding** takes 40 s or more of compiling out of each test that has its own calendar, and three builds out of the simulation's. Each simulation test still links its binary, for 6 s.
- **uv** installed the frameworks in 63 s of processor time, and in 198 s on the clock with an empty cache. pip took 242 s on the same machine when it was far less busy. They chose the same versions. A second checkout links to uv's cache, and writes almost nothing.

## Before the release

The whole of CI passed on c4827ed2 and on ed4ec82b, in 27.7 minutes each. It passed on a00fc01c with the release's name in 28.5 minutes, with 5,224 tests and 41,500 core-seconds, which alone take 32 cores 21.6 minutes.
So the aim of 20 minutes is missed, and the bottleneck is the processor time of the tests under the race detector.

## Failures by chance

- **A liars' seed did not always replay.** `TestLiarsSeedsReplay` failed in the first trial, as it had once before ([a million seeds](a-million-seeds.md)). Go reports a timer's function to the bubble as a goroutine that starts and dies.
  Our patch took that death for the end of a turn, while the goroutine that had run the timer went on. If that one was preempted before its next wait, another got in. A busy machine preempts more often.
  `TestRunningATimerEndsNoTurn` shows it every time, and passes with the fix. We found it by reading, and could not make the seed itself fail again, so nothing proves that this was the only cause.
- **Clusters under load fall behind for good when they are starved.** `TestEachDisasterUnderLoad` runs four of them, and failed twice when it was kept to four or five busy cores. Without the detector it needs 108 s of processor time, and it had used 867 s.
  So a job may now use at least eight cores, and one that used over a core books 1.4 times that. That test's timing is set by hand, so that it books ten. It then passed in 61 s, where it had failed after 420 s. A run in which it starved would record too little.
- **`go vet ./...` met a folder that `make docs` had just deleted.** Building side by side brought that in. `go.mod` now has Go ignore the folders that change.
- **`TestSitesOnSeparateMachines` once did not observe a starved node**, on four cores that were far overloaded. We did not find the cause.
- **The second bank** of the conformance tests got `duplicate` once, while the disk stalled for a minute. It starts again under a new nonce after any `missing_acks`, even one that follows its receipt. That fits, but was not reproduced.

## What failed, and wrong guesses

- **We guessed that `nice` would keep a trial out of others' way.** Linux shares the processor between sessions first, and every node of `dev up` has its own. It does nothing for the disk either.
- **`sync` after the build**, so that clusters would not wait behind the binaries, took five minutes on the busy disk. The binaries are now in memory.
- **A higher `clear_shadow_mmap_threshold`** was meant to save the race detector's time in the kernel. It raised that from 12 to 27 s in one test, and from 4 to 13 s in another.
- **The share that a test books depends on how busy the machine was when it was timed.** A starved test looks as if it waited, books less, and so starves the next run more. So any test that does real work books at least 0.8 of a core.

## What it costs

A Go test no longer shares a process with its neighbours, so the race detector cannot see a race between two tests on a global. Most tests see eight cores, and not 26.
Most clusters' fsyncs return at once, which narrows the windows in which a kill can fall. The tests of slow and failing disks make their own delays.
