# The promises, checked from outside

Each check of [the promises](../lab/promises/promises.md) with [real processes](../lab/promises/README.md) is recorded here.
The newest is last. "Held" means only that nothing spoke against the promise, as often as the counts say.

## While the known bugs were being mended

These runs were made by somebody who wrote none of the product, on four busy cores, while the mends were still arriving. The script
was being changed too. The commits are those of the programs.

| seed | commit | nodes, and what else | rounds | faults | calls | what it showed |
| --- | --- | --- | --- | --- | --- | --- |
| 9101 | ff0ef18 | 3 | 11 | 8 | 5,411 | after an expulsion the open round waited for ever. The script also spoke an old protocol |
| 9102 | ff0ef18 | 3 | 3 | 0 | 260 | a mistake of the script: a renamed field |
| 9103 | ff0ef18 | 5 | 29 | 7 | 5,317 | bug 90. It also stalled, since the script's banks did not resend with two nodes down |
| 9104 | ff0ef18 | 3 | 102 | 22 | 5,904 | bug 90 |
| 9105 | 963b763 | 5 | 74 | 14 | 6,299 | bug 90 |
| 9106 | 963b763 | 3 | 59 | 10 | 5,033 | bug 90. Two lost disks needed an override |
| 9107 | 21e2183 | 5, holders, an added model | 120 | 2 | 8,351 | nothing |
| 9108 | 682c502 | 7, groups | 50 | 18 | 3,912 | bug 90 |
| 9109 | 682c502 | 3 | 71 | 39 | 4,949 | bug 90 |
| 9110 | 30f15e6 | 5, an added model | 90 | 6 | 6,821 | nothing |
| 9111 | 30f15e6 | 3 | 50 | 9 | 4,626 | bugs 90 and 92. Two lost disks needed an override |
| 9112 | 30f15e6 | 3, holders | | | | stopped unchecked, since its options drew only one kind of episode |
| 9113 | 72c3599 | 3, holders | 4 | 4 | 3,581 | bugs 90 and 93 |
| 9114 | 72c3599 | 7 | 33 | 5 | 3,394 | bug 90 |
| 9115 | 72c3599 | 5 | 36 | 8 | 4,566 | nothing |
| 9116 | 36ad8e9 | 3, two added models | 190 | 9 | 14,176 | nothing |
| 9117 | 36ad8e9 | 5, holders | 0 | 0 | 843 | no round in 120 s, with no fault. Calls through the script's relay took seconds, so the relay was made cheaper; that this was the cause is not proven |

No sum was wrong, and no published round changed or came back with other banks. The findings were these:

- [Bug 90](bugs/90-latest-round-zero-after-a-restore.md): after a restore the status named round 0 as the latest (§R3). The check used to excuse that.
- [Bug 92](bugs/92-misled-node-exits.md): an honest node exited (§F11).
- [Bug 93](bugs/93-holders-after-a-restore.md): with key holders, no round published after a restore (§A9, §A10, §R6).
- The first mend of bug 44 left the open round waiting after an expulsion (§K4, §F3). That round is now [given up](../lab/promises/promises.md#given-up).

## The whole check, at 7b97030

This was `make check-promises ARGS='--jobs 3 --seconds 90 --runs 8'`. **It is a small check, and not of the final code.** Its runs had 22 episodes
in all, so many kinds of fault came once or never, and 38 of its 98 faults were damage to a bank's state.

Both violations were `logged cannot fail`: the script doctored its record with a round that a restore had skipped, so the check rightly
let it pass. With that mended, both records were checked again, and had no violation. The rows of §A7, §F11 and §V3 are written by hand.

*Answers* are those that a check judged, *occasions* are faults, orders or calls of the kind that the promise is about, and *cases* are single cases that passed.

`sealedsum version 0.1.0+7b97030 (protocol 4, kit 3, data 2, backup 2)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 501381 | `--nodes 5 --edges 0.6` | 26 | 119 | 3 | 2,344 | 0 |
| 501382 | `--nodes 3 --edges 0.6` | 48 | 232 | 10 | 3,167 | 1 |
| 501383 | `--nodes 7 --groups 2 --disasters 0.3` | 31 | 148 | 43 | 2,233 | 0 |
| 501384 | `--nodes 3 --holders 4 --disasters 0.3` | 29 | 131 | 10 | 2,179 | 0 |
| 501385 | `--nodes 5 --models cards counts --disasters 0.3` | 134 | 576 | 6 | 12,187 | 1 |
| 501386 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 20 | 97 | 8 | 2,224 | 0 |
| 501387 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 31 | 141 | 13 | 2,511 | 0 |
| 501388 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 47 | 214 | 5 | 4,864 | 0 |
| all | | 366 | 1,658 | 98 | 31,709 | 2 |

31 of 31 cases passed. Overrides that a cluster asked for: 0.

| promise | result |
| --- | --- |
| §S1 | held in part: no fsync is seen (answers: 1,637) |
| §S2 | held in part: no power is cut (occasions: 4) |
| §S3 | held in part: given up on fewer than five nodes (cases: 1) |
| §S4 | held (answers: 2,234, cases: 3) |
| §S5 | held (occasions: 22) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only full disks (occasions: 6) |
| §S8 | held (cases: 1) |
| §S9 | not checked |
| §C1 | held (answers: 4,505, cases: 1) |
| §C2 | held (answers: 3,029) |
| §C3 | held (answers: 1,658) |
| §C4 | held (answers: 3,234) |
| §C5 | held (answers: 6,842, cases: 3) |
| §C6 | held (answers: 2,868, cases: 3) |
| §C7 | held (occasions: 266) |
| §C8 | held (occasions: 833) |
| §C9 | held (answers: 75, cases: 1) |
| §C10 | held (cases: 1) |
| §R1 | held (answers: 6,842, cases: 3) |
| §R2 | held (answers: 2,868, cases: 1) |
| §R3 | held (answers: 11,441, cases: 3) |
| §R4 | held (answers: 273) |
| §R5 | held (answers: 332) |
| §R6 | held (answers: 29,926) |
| §R7 | held (answers: 3,657, cases: 1) |
| §R8 | not checked |
| §Q1 | held (answers: 366) |
| §Q2 | held in part: no clock is wrong (answers: 273) |
| §Q3 | held (answers: 677) |
| §Q4 | held (answers: 677) |
| §Q5 | held (occasions: 756) |
| §Q6 | held (answers: 158, cases: 1) |
| §Q7 | held (answers: 1,467) |
| §Q8 | held (answers: 211) |
| §Q9 | not checked |
| §Q10 | held in part: stragglers, but no overload (cases: 1) |
| §F1 | held (answers: 28) |
| §F2 | held (occasions: 6, cases: 4) |
| §F3 | held in part: given up where lost disks may be a majority (answers: 374) |
| §F4 | not checked |
| §F5 | held (occasions: 1, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 21) |
| §F8 | held (occasions: 7) |
| §F9 | held in part: only full disks (occasions: 7) |
| §F10 | held in part: no link is slow (occasions: 10) |
| §F11 | **broken** at this commit: [bug 92](bugs/92-misled-node-exits.md), which these runs did not meet |
| §F12 | held (occasions: 756, cases: 1) |
| §F13 | not checked |
| §F14 | held (occasions: 8) |
| §F15 | not checked |
| §F16 | not checked |
| §F17 | not checked |
| §A1 | not checked |
| §A2 | held (occasions: 2) |
| §A3 | held in part: a kit always names a running node (occasions: 2) |
| §A4 | held (occasions: 4) |
| §A5 | held (answers: 54, cases: 2) |
| §A6 | held (cases: 1) |
| §A7 | held (the two failures above were the script's own) |
| §A8 | held (occasions: 6) |
| §A9 | held (occasions: 2, cases: 4) |
| §A10 | held (occasions: 2, cases: 4) |
| §A11 | held (answers: 75, cases: 1) |
| §A12 | held in part: a round is given up after an expulsion (occasions: 15, cases: 1) |
| §A13 | held (occasions: 1) |
| §A14 | not checked |
| §A15 | not checked |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | held (occasions: 5) |
| §K3 | held (cases: 1) |
| §K4 | held in part: a round is given up after an expulsion (occasions: 4, cases: 2) |
| §K5 | not checked |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 1) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 104, cases: 1) |
| §M2 | held (cases: 1) |
| §M3 | not checked |
| §M4 | not checked |
| §X1 | held in part: only the key is searched for (occasions: 16) |
| §X2 | not checked |
| §X3 | not checked |
| §X4 | not checked |
| §X5 | held in part: no derived values (answers: 3,657, cases: 1) |
| §X6 | held (answers: 366, cases: 2) |
| §X7 | held in part: only a revoked node (cases: 1) |
| §X8 | not checked |
| §X9 | not checked |
| §X10 | not checked |
| §X11 | not checked |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | not checked |
| §X14 | not checked |
| §X15 | not checked |
| §H1 | not checked |
| §H2 | held (occasions: 10) |
| §H3 | not checked |
| §H4 | not checked |
| §H5 | not checked |
| §H6 | not checked |
| §H7 | held in part: no training loop (cases: 1) |
| §H8 | not checked |
| §B1 | held (answers: 29,926, cases: 1) |
| §B2 | held (cases: 1) |
| §B3 | held (occasions: 38) |
| §B4 | not checked |
| §B5 | not checked |
| §B6 | not checked |
| §B7 | not checked |
| §B8 | not checked |
| §B9 | not checked |
| §B10 | not checked |
| §B11 | not checked |
| §B12 | not checked |
| §B13 | not checked |
| §V1 | not checked |
| §V2 | held (cases: 1) |
| §V3 | **broken**: [bug 94](bugs/94-copies-called-gone.md), which was seen by eye in run 501388 |
| §V4 | held in part: only what these scripts use (occasions: 5,910) |
| §V5 | not checked |

## Afterwards, at 217bcc9

Seed 9118 played the episode of bug 92 three times, each with a wiped disk, and no honest node exited: 45 rounds, 6 faults, 3,156 calls and no violation.

`sealedsum campaign` had two mistakes of its own when `--administer` met `--mail`. It waited for ever for a revoked bank whose certificate had
expired, and it did not know of the round that is given up after an expulsion. With both mended, this passed, with 41 rounds and 50 faults:

```sh
sealedsum campaign --seed 77011 --nodes 3 --banks 6 --duration 100s --administer --mail --certificate-lifetime 80s
```

The seven-minute campaign that first showed the wait has not been repeated, and no test covers either mend.

## A second check, while the mends were being attacked

Somebody else made these runs, on four cores, after [checking the changed checks](checked-tests/promises.md). They include every kind of episode that the first check had not played.
The clusters were in memory (tmpfs). The campaigns had `--banks 6 --parameters 9000`.

| seed | commit | cluster | episodes | rounds | faults | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 9117 | bfdfb47 | `--nodes 5 --holders 4` | holder-shifts, old-holder | 17 | 5 | 0 |
| 9201 | bfdfb47 | `--nodes 5` | checkpoints, eleven-revoked, late-voter, rolling, standby | 46 | 11 | 0 |
| 9202 | bfdfb47 | `--nodes 3 --lifetime 100` | eleven-expired, expired-node | 106 | 3 | 1 |
| 9203 | 90415bb | `--nodes 7 --groups 2` | checkpoints, group-down, standby | 36 | 6 | 0 |
| 9204 | 90415bb | `--nodes 7 --groups 2 --models cards` | regroup, reshape, resize | 95 | 10 | 0 |
| 9205 | 90415bb | `--nodes 3 --holders 4` | new-authorities | 47 | 6 | 0 |
| 9206 | 90415bb | `--nodes 5` | ledgers, two-disks | 15 | 17 | 1 |
| 9207 | 90415bb | `--nodes 5` | leaked-key, lost-result, old-disks, two-old-disks | 43 | 5 | 0 |
| 9208 | aab05b2 | `--nodes 5 --lifetime 100` | eleven-expired | 13 | 1 | 0 |
| 9209 | aab05b2 | `--nodes 3` | disk-from-before-restore, late-voter, lossy-override, needless-override, revoked-runs, rolling | 80 | 15 | 0 |
| 9210 | aab05b2 | `--nodes 7` | eleven-revoked, late-voter, lossy-override, revoked-restart | 41 | 5 | 0 |
| 9211 | 327c101 | `--nodes 3 --holders 4 --models cards` | restore | 119 | 10 | 0 |
| 9212 | 90415bb | `--nodes 5` | pause | 19 | 5 | 0 |
| 9213 | aab05b2 | `--nodes 5` | ledgers, two-disks | 45 | 20 | 0 |

- **9202** found [bug 96](bugs/96-agreed-clock-runs-behind.md): a manifest dated a close before its deadline (§Q2). It was mended, and not seen again.
- **9206** ran on overloaded cores. Running nodes did not hear each other in time, and said so. The script took that for a request to override, gave one, and then crashed.
  The violation is that override (`unattended`). No answer was wrong. The script was mended, and 9213 played those kinds of episode with a new seed.
- **9209** played all its episodes, and then the script crashed in its search for keys. The record was checked afterwards.
- **The stall of 9117** came back when the run was starved of processor time, with the old relay and with the cheaper one. Round trips between nodes took 2 to 4 s, and the ledger
  did not answer. With the relay alone at a higher priority, the same starved run published. So the cause appears to be the script's relay. Each of the three was tried once.

| seed | commit | campaign | rounds | faults | violations |
| --- | --- | --- | --- | --- | --- |
| 88001 | bfdfb47 | `--nodes 3 --duration 180s --harsh --disasters` | 28 | 62 | 0 |
| 88002 | 90415bb | `--nodes 5 --duration 180s --harsh --restores` | 40 | 64 | 0 |
| 88003 | 90415bb | `--nodes 7 --duration 200s --harsh --disasters` | 54 | 46 | 0 |
| 88004 | 90415bb | `--nodes 3 --duration 420s --administer --mail --certificate-lifetime 80s` | 72 | 108 | 0 |
| 88005 | 90415bb | `--nodes 5 --duration 200s --holders 4 --harsh --disasters` | 51 | 51 | 0 |
| 88006 | 90415bb | `--nodes 3 --duration 200s --restores --holders 4` | 43 | 66 | 0 |
| 88007 | 90415bb | `--nodes 5 --duration 200s --administer --second-model` | 66 | 37 | 0 |
| 88008 | 90415bb | `--nodes 7 --duration 200s --restores --group-banks 2` | 48 | 51 | 0 |
| 88009 | 90415bb | `--nodes 3 --duration 200s --liar` | 20 | 72 | 0 |
| 88010 | 90415bb | `--nodes 5 --duration 200s --disasters --summed` | 66 | 56 | 0 |
| 88011 | 90415bb | `--nodes 3 --duration 200s --restores --harsh --training` | 39 | 65 | 0 |
| 88012 | aab05b2 | `--nodes 7 --duration 200s --administer --mail --holders 4` | 43 | 81 | 0 |
| 88013 | aab05b2 | `--nodes 5 --duration 200s --disasters --harsh --mail` | 33 | 61 | 0 |
| 88014 | aab05b2 | `--nodes 3 --duration 200s --disasters` | 45 | 56 | 0 |
| 88015 | aab05b2 | `--nodes 5 --duration 200s --restores` | 55 | 75 | 0 |
| 88016 | aab05b2 | `--nodes 3 --duration 200s --administer --mail --second-model` | 62 | 62 | 0 |
| 88017 | 327c101 | `--nodes 3 --duration 200s --restores` | 65 | 57 | 0 |
| all | | | 830 | 1,070 | 0 |

## The whole check, at 327c101

This was `check_all.py --seed 640101 --seconds 240 --jobs 12`, two runs of chosen episodes and three campaigns, all at once on 24 cores, for six minutes.
The clusters were in memory. No sum was wrong, no receipt was lost beyond [what is excused](../lab/promises/README.md#what-is-excused), and no published round changed.

**The check did not pass: run 640107 stalled.** A cluster had three voters and a fourth node. That node was lost for good, and all three voters were killed before it had been drained.
They then waited for it, and said so: "there is no answer from node-4: start what is missing or, if it is lost for good, override with --gone". With fewer than five voters
that wait is deliberate, and [documented](../docs/guarantees.md): their logs could be old ones, and the fourth node could have had a vote since. It is a cost to §F3 that the list of what is given up does not spell out.
The script's operator does not give that override, so the run ended there, and does not show that the override would have helped. The run was not repeated, and the check was not changed.
Until the script learns that step, other seeds can stall in the same way.

"Held" is about these runs only. They do not reach the bugs that are [still open](bugs/README.md). The campaigns are not counted in the table of promises.

| seed | commit | campaign | rounds | faults | violations |
| --- | --- | --- | --- | --- | --- |
| 640121 | 327c101 | `--nodes 3 --duration 330s --harsh --restores` | 62 | 111 | 0 |
| 640122 | 327c101 | `--nodes 5 --duration 330s --harsh --disasters --holders 4` | 72 | 111 | 0 |
| 640123 | 327c101 | `--nodes 7 --duration 330s --administer --mail` | 129 | 108 | 0 |
| all | | | 263 | 330 | 0 |

`sealedsum version 0.1.0+327c101 (protocol 6, kit 4, data 3, backup 3)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 640101 | `--nodes 5 --edges 0.6` | 81 | 379 | 20 | 7,251 | 0 |
| 640102 | `--nodes 3 --edges 0.6` | 118 | 548 | 28 | 8,643 | 0 |
| 640103 | `--nodes 7 --groups 2 --disasters 0.3` | 127 | 579 | 59 | 8,193 | 0 |
| 640104 | `--nodes 3 --holders 4 --disasters 0.3` | 99 | 440 | 43 | 7,333 | 0 |
| 640105 | `--nodes 5 --models cards counts --disasters 0.3` | 328 | 1,462 | 13 | 19,236 | 0 |
| 640106 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 74 | 330 | 16 | 7,545 | 0 |
| 640107 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 22 | 101 | 14 | 8,576 | 1 |
| 640108 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 178 | 771 | 25 | 12,199 | 0 |
| 640109 | `--nodes 7 --edges 0.6` | 77 | 345 | 15 | 6,517 | 0 |
| 640111 | `--nodes 5 --only standby rolling impatient late-voter checkpoints` | 42 | 199 | 15 | 3,362 | 0 |
| 640112 | `--nodes 3 --holders 4 --only holder-shifts old-holder leaked-key` | 33 | 152 | 10 | 2,623 | 0 |
| all | | 1,179 | 5,306 | 258 | 91,478 | 1 |

31 of 31 cases passed. Overrides that a cluster asked for: 1.

| promise | result |
| --- | --- |
| §S1 | held in part: no fsync is seen (answers: 5,235) |
| §S2 | held in part: no power is cut (occasions: 16) |
| §S3 | held in part: given up on fewer than five nodes (occasions: 1, cases: 1) |
| §S4 | held (answers: 7,060, cases: 3) |
| §S5 | held (occasions: 88) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only full disks (occasions: 9) |
| §S8 | held (cases: 1) |
| §S9 | not checked |
| §C1 | held (answers: 14,504, cases: 1) |
| §C2 | held (answers: 9,434) |
| §C3 | held (answers: 5,306) |
| §C4 | held (answers: 10,448) |
| §C5 | held (answers: 18,676, cases: 3) |
| §C6 | held (answers: 9,269, cases: 3) |
| §C7 | held (occasions: 710) |
| §C8 | held (occasions: 2,503) |
| §C9 | held (answers: 290, cases: 1) |
| §C10 | held (cases: 1) |
| §R1 | held (answers: 18,676, cases: 3) |
| §R2 | held (answers: 9,269, cases: 1) |
| §R3 | held (answers: 30,883, cases: 3) |
| §R4 | held (answers: 970) |
| §R5 | held (answers: 1,255) |
| §R6 | held (answers: 86,842) |
| §R7 | held (answers: 10,140, cases: 1) |
| §R8 | not checked |
| §Q1 | held (answers: 1,179) |
| §Q2 | held in part: no clock is wrong (answers: 930) |
| §Q3 | held (answers: 2,289) |
| §Q4 | held (answers: 2,289) |
| §Q5 | held (occasions: 2,111) |
| §Q6 | held (answers: 490, cases: 1) |
| §Q7 | held (answers: 2,436) |
| §Q8 | held (answers: 752) |
| §Q9 | held (answers: 756) |
| §Q10 | held in part: stragglers, but no overload (cases: 1) |
| §F1 | no wrong answer in any run; its check `recovers` failed in run 640107, as told above |
| §F2 | held (occasions: 25, cases: 4) |
| §F3 | **not kept** in run 640107, as told above; given up also where lost disks may be a majority; held in the other ten runs |
| §F4 | held (occasions: 1) |
| §F5 | held (occasions: 11, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 70) |
| §F8 | held (occasions: 18) |
| §F9 | held in part: only full disks (occasions: 11) |
| §F10 | held in part: no link is slow (occasions: 28) |
| §F11 | held in part: no hostile input (answers: 15) |
| §F12 | held (occasions: 2,111, cases: 1) |
| §F13 | held (occasions: 5) |
| §F14 | held (occasions: 19) |
| §F15 | not checked |
| §F16 | not checked |
| §F17 | not checked |
| §A1 | held (occasions: 18) |
| §A2 | held (occasions: 7) |
| §A3 | held in part: a kit always names a running node (occasions: 11) |
| §A4 | held (occasions: 14) |
| §A5 | held (answers: 372, cases: 2) |
| §A6 | held (occasions: 11, cases: 1) |
| §A7 | held (answers: 2) |
| §A8 | held (occasions: 16) |
| §A9 | held (occasions: 5, cases: 4) |
| §A10 | held (occasions: 5, cases: 4) |
| §A11 | held (answers: 290, cases: 1) |
| §A12 | held in part: a round is given up after an expulsion (occasions: 69, cases: 1) |
| §A13 | held (occasions: 4) |
| §A14 | not checked |
| §A15 | not checked |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | held (occasions: 10) |
| §K3 | held (cases: 1) |
| §K4 | held in part: a round is given up after an expulsion (occasions: 25, cases: 2) |
| §K5 | held (answers: 756) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 1) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 295, cases: 1) |
| §M2 | held (occasions: 2, cases: 1) |
| §M3 | not checked |
| §M4 | not checked |
| §X1 | held in part: only the key is searched for (occasions: 20) |
| §X2 | not checked |
| §X3 | not checked |
| §X4 | not checked |
| §X5 | held in part: no derived values (answers: 10,140, cases: 1) |
| §X6 | held (answers: 1,179, cases: 2) |
| §X7 | held in part: only a revoked node (cases: 1) |
| §X8 | not checked |
| §X9 | not checked |
| §X10 | not checked |
| §X11 | not checked |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | not checked |
| §X14 | not checked |
| §X15 | not checked |
| §H1 | not checked |
| §H2 | held (occasions: 28) |
| §H3 | not checked |
| §H4 | held (occasions: 8) |
| §H5 | held in part: no power is cut (occasions: 1) |
| §H6 | not checked |
| §H7 | held in part: no training loop (cases: 1) |
| §H8 | not checked |
| §B1 | held (answers: 86,842, cases: 1) |
| §B2 | held (cases: 1) |
| §B3 | held (occasions: 34) |
| §B4 | not checked |
| §B5 | not checked |
| §B6 | not checked |
| §B7 | not checked |
| §B8 | not checked |
| §B9 | not checked |
| §B10 | not checked |
| §B11 | not checked |
| §B12 | not checked |
| §B13 | not checked |
| §V1 | not checked |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 20, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 18,874) |
| §V5 | not checked |

## A third check, which began at 1833c2a

Somebody who wrote none of the product made this check, in an hour, on four cores of a busy machine. **It is a small check, and not of the final code.**
Mends were arriving meanwhile, so it spans three commits. No sum was wrong, no receipt was lost, no published round changed, and it found no new bug.

| commit | what was played |
| --- | --- |
| 1833c2a | seeds 640107, 715201 to 715206 and 715210; 29 of the 31 older cases; most new cases |
| fbdea67 | seeds 715301 to 715303, after the runbook's override had changed; the other two older cases; Harrowgate at 350,000 parameters; the new cases of §S9, §M4 and §H8, and FLARE |
| 7750192 | seeds 715402 and 715403; two campaigns of a minute, with seed 715401; Harrowgate at 100,000 parameters; the training loops and five other new cases |

**Seed 640107 no longer stalls.** It again lost a node and restarted the rest before the drain. This time the script gave the override that the nodes asked for,
[within narrow limits](../lab/promises/README.md#what-is-excused), and the cluster went on and lost nothing. A new kind of episode, `lost-before-drain`, does that on purpose. Three nodes needed
the override all three times, and five nodes, in one try, did not.

**Harrowgate** had five nodes, and 300 banks in `standard`, each a process of its own. The model had 350,000 parameters, so a round had 4.2 GB of uploads. That is 7% of the real size.

| round | what happened | in the round | closed after | largest error |
| --- | --- | --- | --- | --- |
| 1 | 20 stragglers, and the busiest node was killed half way | all but the ten stragglers whose links were too slow | 180.1 s of 180 | 3.4e-6 |
| 2 | all banks came at once, and the nodes ran for a fifth of the time; they said `overloaded` 479 times | a quorum of 20, with all five stragglers | 33.4 s of 32, on reaching its quorum | 3.5e-6 |

Each of the others got `round_closed`, all 300 fetched the same bytes, and the largest node took 285 MB.

**New cases** cover 34 of the 35 promises that no check had reached, many of them only in part, and also wrong clocks, weights 10^8 apart, and the Python loops.
[The README](../lab/promises/README.md#what-it-cannot-see) says what cannot be seen from outside, and why. Only §V5 is still unchecked:
`--release` checks it, but had built one platform of five when the time ran out.

The table counts each case's last try. These failed before that, and the script was changed, not the product:

- **Harrowgate, twice.** First one straggler of ten was left out. Its link took megabytes at once into the kernel's buffers, and the bank was not told its speed as the guide asks. Then the
  other banks were so slow that the quorum came only after 237 s, while no node was overloaded: 300 clients had starved the script's proxy of processor time. The round was right both times. Both
  causes are inferred. With real back pressure, the speed declared, and the clients at a lower priority, both later tries passed.
  [A later check](checked-tests/steady.md#two-cases-of-the-promises) found that the first may well have been the product: [bug 115](bugs/115-a-link-that-freezes.md).
- **The training loops, once.** An update had been trained from neither the last average nor an abandoned round's update. A bank that restarts also trains on from its own unpublished update, by design, and
  the check now allows that, from the same base only. The failed record was not kept, so it is not proven that this was what happened.
- **A deleted order** was not put back while the ledger was idle. The nodes went on showing it, and raised the alert and put it back at the next write. The case now plays a round first.
- **`submit --after 1`** got `stale` from a bank that had a receipt for round 1, and had never fetched it. That is deliberate, since it cannot have trained from that round. The case now fetches first.
- **Plain mistakes of the script**: a flag given twice, a wrong pattern, a record that was not in the ledger, a metric of the wrong model, a liar that gave away the other nodes' addresses, and the like.
  Two older cases could not find the documents, because they ran from a copy.

A promise is shown as broken if a bug in the README's known issues broke it when the table was made, although no run met that bug.

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 640107 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 88 | 380 | 45 | 7,176 | 0 |
| 715201 | `--nodes 5 --edges 0.6` | 38 | 169 | 6 | 3,117 | 0 |
| 715202 | `--nodes 3 --edges 0.6` | 43 | 196 | 7 | 3,086 | 0 |
| 715203 | `--nodes 7 --groups 2 --disasters 0.3` | 23 | 104 | 5 | 2,639 | 0 |
| 715204 | `--nodes 3 --holders 4 --disasters 0.3` | 28 | 130 | 8 | 2,576 | 0 |
| 715205 | `--nodes 5 --models cards counts --disasters 0.3` | 144 | 632 | 6 | 11,231 | 0 |
| 715206 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 27 | 114 | 12 | 2,051 | 0 |
| 715210 | `--nodes 3 --only lost-before-drain` | 31 | 136 | 4 | 3,051 | 0 |
| 715301 | `--nodes 3 --only override` | 17 | 83 | 2 | 1,845 | 0 |
| 715302 | `--nodes 3 --only lossy-override lost-before-drain wrong-clock` | 38 | 173 | 7 | 3,281 | 0 |
| 715303 | `--nodes 5 --only lossy-override lost-before-drain wrong-clock` | 39 | 178 | 7 | 3,083 | 0 |
| 715402 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 35 | 160 | 33 | 2,782 | 0 |
| 715403 | `--nodes 3 --models cards --only reshape kill` | 90 | 387 | 8 | 5,917 | 0 |
| all | | 641 | 2,842 | 150 | 51,835 | 0 |

68 of 68 cases passed. Overrides that a cluster asked for: 0, and 4 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | held in part: only the campaign sees an fsync (answers: 2,802, cases: 1) |
| §S2 | held in part: only the campaign cuts the power (occasions: 8, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (cases: 2) |
| §S4 | **broken** by open bug 7, 15; otherwise held (answers: 3,863, cases: 3) |
| §S5 | held (occasions: 52) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 5, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 13, 14; otherwise held (answers: 7,677, cases: 2) |
| §C2 | held (answers: 5,480, cases: 1) |
| §C3 | held (answers: 2,842) |
| §C4 | held (answers: 5,516, cases: 1) |
| §C5 | **broken** by open bug 1, 7; otherwise held (answers: 11,480, cases: 3) |
| §C6 | held (answers: 4,875, cases: 7) |
| §C7 | held (occasions: 293) |
| §C8 | held (occasions: 1,557, cases: 1) |
| §C9 | held (answers: 153, cases: 2) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7; otherwise held (answers: 11,480, cases: 4) |
| §R2 | held (answers: 4,875, cases: 1) |
| §R3 | held (answers: 17,987, cases: 3) |
| §R4 | held (answers: 506) |
| §R5 | held (answers: 638, cases: 1) |
| §R6 | held (answers: 49,101) |
| §R7 | held (answers: 5,550, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | held (answers: 641, cases: 1) |
| §Q2 | held (answers: 493, occasions: 6, cases: 3) |
| §Q3 | held (answers: 1,309, cases: 1) |
| §Q4 | held (answers: 1,309) |
| §Q5 | held (occasions: 1,253) |
| §Q6 | held (answers: 321, cases: 1) |
| §Q7 | held (answers: 1,435, cases: 1) |
| §Q8 | held (answers: 370, cases: 1) |
| §Q9 | held (answers: 288) |
| §Q10 | held (cases: 2) |
| §F1 | held (answers: 69, cases: 1) |
| §F2 | **broken** by open bug 7; otherwise held (occasions: 12, cases: 4) |
| §F3 | held in part: given up where lost disks may be a majority, or a small cluster has lost a node (answers: 680) |
| §F4 | held (cases: 1) |
| §F5 | held (occasions: 8, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 44) |
| §F8 | held (occasions: 5, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 5, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 20, cases: 1) |
| §F11 | held (answers: 8, cases: 1) |
| §F12 | held (occasions: 1,253, cases: 1) |
| §F13 | held (occasions: 5) |
| §F14 | held (occasions: 17) |
| §F15 | held in part: the ledger's size is not followed (cases: 3) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 1) |
| §A1 | held (occasions: 3) |
| §A2 | held (occasions: 9, cases: 1) |
| §A3 | held (occasions: 10, cases: 1) |
| §A4 | held (occasions: 4) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 51, cases: 2) |
| §A6 | held (occasions: 2, cases: 1) |
| §A7 | held (answers: 2) |
| §A8 | held (occasions: 8, cases: 1) |
| §A9 | held (occasions: 1, cases: 4) |
| §A10 | held (occasions: 1, cases: 4) |
| §A11 | held (answers: 153, cases: 1) |
| §A12 | held in part: a round is given up after an expulsion (occasions: 31, cases: 1) |
| §A13 | held (occasions: 2) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | **broken** by open bug 101; otherwise held (occasions: 7) |
| §K3 | held (cases: 1) |
| §K4 | held in part: a round is given up after an expulsion (occasions: 5, cases: 2) |
| §K5 | held (answers: 288) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 1) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 132, cases: 1) |
| §M2 | held (occasions: 4, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 26) |
| §X2 | held in part: only a fixed list of lies (cases: 3) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 5,550, cases: 1) |
| §X6 | held (answers: 641, cases: 3) |
| §X7 | held in part: only a revoked node, and a deleted order (cases: 2) |
| §X8 | held (cases: 1) |
| §X9 | held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 1) |
| §H2 | held (occasions: 6, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | held (occasions: 4) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 1) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 49,101, cases: 1) |
| §B2 | held (cases: 1) |
| §B3 | held (occasions: 25) |
| §B4 | held (cases: 3) |
| §B5 | held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 1) |
| §B8 | held (cases: 1) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 1) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 7, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 10,121) |
| §V5 | not checked |

Afterwards, at 7750192, two more runs on three nodes played what the changed override and restore could touch. Seed 715411 had `needless-override`, `old-disks` and `revoked-runs`, and
seed 715412 had two restores. They had 70 rounds, 8 faults and no violation. Four of the older cases of that kind passed there too.

## The whole check, at 2054542

This was `make check-promises ARGS='--jobs 13 --seconds 150'`, once, in twelve minutes on 14 cores of a busy machine. Somebody who wrote none of the product followed it, and ran a few Go tests on the same cores, but not during Harrowgate.
Every job finished, and none was repeated. **The 13 runs and the two campaigns had no violation. One case failed, so the check as a whole failed.** No sum was wrong, no receipt was lost, and no published round changed.

**The case that failed** was Harrowgate, with 300 banks and 100,000 parameters: "the cluster never said that it was overloaded".

| round | what happened | in the round | closed after | largest error |
| --- | --- | --- | --- | --- |
| 1 | 20 stragglers, and the busiest node was killed half way | all but the ten stragglers whose links were too slow | 80.0 s of 80 | 3.5e-6 |
| 2 | all banks came at once, and the nodes ran for a fifth of the time | 144, with all five stragglers | 20.1 s of 20 | 3.4e-6 |

The other banks got `round_closed`. In both rounds the receipts matched the manifest, all 300 banks fetched the same bytes, and the audit passed. The largest node took 236 MB.
The case stopped before its last four assertions. Its printed figures meet three of them, and the fourth, that no node exited, was not judged. The table blames all eleven promises of the case, but the assertion that failed is about §Q10 alone.

**The cause is not established, and the product is not cleared.** A node says `overloaded` when a call has waited for 4 s in its queue. The case had passed on four cores, at 7750192, and the product's code in `internal/node/admission` is the same in both commits.
With 14 cores the same load may not have kept any call waiting for so long. But 156 banks missed the round, and the case keeps neither the nodes' logs nor the waits, so that is only a guess.
So this check did not show that overload is an explicit answer. [A later check](#why-harrowgate-never-said-overloaded) followed this up.

**What it did not cover:**

- It is not of the final code. Later commits changed the transport (bug 115), the ledger's watch, the bank's resending, the key holders and restores.
- It is small. The runs had 115 faults, so many kinds came once or never.
- §V5 was not checked, and nor was Harrowgate at a larger size.

The one override that a cluster asked for was in run 166147, on three nodes, after several disks were lost or old. The two for a lost node were in run 166155, on three nodes. All are [excused](../lab/promises/README.md#what-is-excused).

No run met an open bug. The table names those that were open when it was written.
Bugs are now counted against more promises than in the tables above, because that list was read again and not because the bugs grew.

`sealedsum version 0.1.0+2054542 (protocol 8, kit 4, data 4, backup 4)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 166146 | `--nodes 5 --edges 0.6` | 31 | 147 | 5 | 2,654 | 0 |
| 166147 | `--nodes 3 --edges 0.6` | 21 | 107 | 5 | 3,380 | 0 |
| 166148 | `--nodes 7 --groups 2 --disasters 0.3` | 25 | 119 | 5 | 3,471 | 0 |
| 166149 | `--nodes 3 --holders 4 --disasters 0.3` | 31 | 155 | 7 | 4,075 | 0 |
| 166150 | `--nodes 5 --models cards counts --disasters 0.3` | 125 | 554 | 5 | 10,493 | 0 |
| 166151 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 25 | 118 | 7 | 2,669 | 0 |
| 166152 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 33 | 153 | 12 | 3,000 | 0 |
| 166153 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 85 | 401 | 3 | 9,610 | 0 |
| 166154 | `--nodes 7 --edges 0.6` | 29 | 134 | 6 | 2,424 | 0 |
| 166155 | `--nodes 3 --only lost-before-drain wrong-clock` | 34 | 152 | 7 | 3,781 | 0 |
| 166156 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 30 | 151 | 11 | 3,038 | 0 |
| 166157 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 31 | 167 | 33 | 3,814 | 0 |
| 166158 | `--nodes 3 --models cards --only reshape kill` | 89 | 408 | 9 | 7,018 | 0 |
| all | | 589 | 2,766 | 115 | 59,427 | 0 |

67 of 68 cases passed. Overrides that a cluster asked for: 1, and 2 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 2,752, cases: 1) |
| §S2 | held in part: only the campaign cuts the power (occasions: 4, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (occasions: 2, cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15; otherwise held (answers: 3,803, cases: 3) |
| §S5 | held (occasions: 45) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 3, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §C2 | held (answers: 5,046, cases: 1) |
| §C3 | held (answers: 2,766) |
| §C4 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §C5 | **broken** by open bug 1, 7; otherwise held (answers: 15,248, cases: 3) |
| §C6 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §C7 | held (occasions: 286) |
| §C8 | held (occasions: 1,573, cases: 1) |
| §C9 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §R2 | held (answers: 4,728, cases: 1) |
| §R3 | **broken** by open bug 1, 7; otherwise held (answers: 25,791, cases: 3) |
| §R4 | held (answers: 465) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 669, cases: 1) |
| §R6 | held (answers: 55,781) |
| §R7 | held (answers: 6,378, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §Q2 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §Q3 | **broken** by open bug 14; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §Q4 | held (answers: 1,253) |
| §Q5 | held (occasions: 1,086) |
| §Q6 | held (answers: 282, cases: 1) |
| §Q7 | held (answers: 451, cases: 1) |
| §Q8 | held (answers: 382, cases: 1) |
| §Q9 | held (answers: 292) |
| §Q10 | **broken** by open bug 115; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §F1 | held (answers: 56, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20; otherwise held (occasions: 6, cases: 4) |
| §F3 | held in part: given up where lost disks may be a majority, or a small cluster has lost a node (answers: 689) |
| §F4 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §F5 | held (occasions: 3, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 33) |
| §F8 | held (occasions: 4, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 4, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 6, cases: 1) |
| §F11 | held (answers: 4, cases: 1) |
| §F12 | held (occasions: 1,086, cases: 1) |
| §F13 | held (occasions: 5) |
| §F14 | held (occasions: 16) |
| §F15 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-overload` |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 1) |
| §A1 | held (occasions: 8) |
| §A2 | held (occasions: 8, cases: 1) |
| §A3 | held (occasions: 11, cases: 1) |
| §A4 | held (occasions: 3) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 137, cases: 2) |
| §A6 | held (occasions: 4, cases: 1) |
| §A7 | held (answers: 1) |
| §A8 | held (occasions: 5, cases: 1) |
| §A9 | held (occasions: 1, cases: 4) |
| §A10 | **broken** by open bug 45; otherwise held (occasions: 1, cases: 4) |
| §A11 | held (answers: 144, cases: 1) |
| §A12 | held in part: a round is given up after an expulsion (occasions: 32, cases: 1) |
| §A13 | held (occasions: 3) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | held (occasions: 9) |
| §K3 | held (cases: 1) |
| §K4 | **broken** by open bug 45; otherwise held in part: a round is given up after an expulsion (occasions: 3, cases: 2) |
| §K5 | held (answers: 292) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 1) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 166, cases: 1) |
| §M2 | held (occasions: 5, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 26) |
| §X2 | held in part: only a fixed list of lies (cases: 3) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 6,378, cases: 1) |
| §X6 | held (answers: 589, cases: 3) |
| §X7 | **broken** by open bug 45; otherwise held in part: only a revoked node, and a deleted order (cases: 2) |
| §X8 | held (cases: 1) |
| §X9 | held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 1) |
| §H2 | held (occasions: 20, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | held (occasions: 4) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 1) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 55,781, cases: 1) |
| §B2 | held (cases: 1) |
| §B3 | held (occasions: 25) |
| §B4 | held (cases: 3) |
| §B5 | held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 1) |
| §B8 | held (cases: 1) |
| §B9 | **broken** by open bug 118; otherwise held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 1) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 9, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 10,528) |
| §V5 | not checked |

## Why Harrowgate never said `overloaded`

An independent check followed up the failure at 2054542, with that commit's programs. It changed no product code, and did not play the 300 banks again.
**The assertion that failed was wrong, since the case's load need not overload a node. A load that does has shown a new bug, [120](bugs/120-a-rush-holds-a-straggler-back.md), which is open.**

**What the record and the code say.** A node counts a call as `overloaded` if it has waited for 4 s at the gate, for a turn or for memory. It also does if the caller gives up during such a wait, or if a piece with no ticket meets a shut gate.
The count was 0. So the 156 banks that missed the round were not kept waiting in those queues. The stragglers, whose links needed 7 s, had their receipts at 8 s, and the round closed on time. Nodes that were really behind looked quite different, as below.

**The experiments** had five nodes, 60 banks, 50,000 parameters and a deadline of 17 s, on six cores of a heavily loaded machine. The script stopped and continued the nodes as Harrowgate does. Each row is one run.

| load | `overloaded` | the five stragglers | receipts | closed after |
| --- | --- | --- | --- | --- |
| as in Harrowgate | 0 | in at 8 s | 60 | 8.0 s |
| the nodes were to run for 4% of the time, and not 20%; what they got was not measured | 0 | in at 11 s | 60 | 10.0 s |
| the other banks shared a narrow link in the script's proxy | 0 | in at 7 s | 20 | 30.9 s |
| the nodes shared one core | 126 | three in, at 18 to 19 s | 24 | 18.7 s |
| the links between nodes were narrow | 379 | none in | 20 | 19.7 s |

So a fifth of the time is a different load on every machine. When the nodes are what is slow, they say so, and the stragglers are late. When something before them is slow, banks miss the round, the stragglers are prompt, and no node has cause to refuse anything.
The failed run looks like the latter. **What held its 156 banks up is still not known**, as it kept no times for them. They were 300 processes at the lowest priority, behind one Python proxy.
A wait inside a node but before its queues, such as for a handshake, is not ruled out either.

**The replacement.** The 300 banks keep their load and every other assertion, in `harrowgate-with-stragglers-a-kill-and-a-burst`. The demand for `overloaded` has moved to a new case,
`nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back`. There the links between nodes carry a fixed number of bytes a second, which is too few for its 60 banks, so no machine is too fast for it.
In that one round it demands all that the old second round did: the refusal, the close, the stragglers, the memory, no exit, and the right sum.

The new case was run once as it stands. The nodes said `overloaded` 412 times, and **it failed on its last assertion: all five stragglers were left out.** That is bug 120, and the case was not eased. Two variants are in the bug's file.
So the whole check is expected to fail until that bug is mended.

What this leaves:

- The 300-bank case was not run after its code was rearranged, and the replacement is [only partly as strict](checked-tests/further-changes.md), as a second reader found.
  So the 300-bank case demands `overloaded` again, beside the new one, until it has a load that is sure to overload its nodes. What held up its banks in the failed run is still not known.
- Overload is now certain only with 60 banks, which is a lighter test of a node's memory than 300. A machine too slow to send about 5 MB/s would fail the case.
- As before, the case reads the nodes' count, which includes callers that had gone. It does not see a bank receive the refusal.

## The runs again, at 7cb2e89

The new rule for a node's start, the mend of bug 115 and the attacks' further mends came after the check of 2054542. So the 13 runs under faults were played again on 7cb2e89, unchanged, with the new seeds 289218 to 289230 and 120 s each.
They had 652 rounds, 2,878 receipts, 142 faults and 47,373 calls, and no violation. The cases and the campaigns were not played again.

## The whole check, at d313f4b

This was `make check-promises ARGS='--jobs 9 --seconds 150'`, once, in 17 minutes on ten cores of a busy machine, by somebody who wrote none of the product. The scripts were those of that commit.
**The 13 runs and the two campaigns had no violation. Two cases failed, so the check as a whole failed.** No sum was wrong, no receipt was lost, and no published round changed.

- `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` left out all five stragglers. That is [bug 120](bugs/120-a-rush-holds-a-straggler-back.md).
- The 300 banks of Harrowgate again never heard `overloaded`. [The script was the cause](#what-held-up-harrowgates-banks). That was the case's last assertion, and all its others held. The table blames all its promises.

Four rows are written by hand, from further runs of the same programs:

- **§X13 and §X7 are broken by a new bug, [135](bugs/135-deleted-order-goes-unnoticed.md).** Its case passed here, and failed in two of four repeats.
- **§V5 held.** `make release-check` with a signing key gave the same 26 files twice, on one machine, and the signature of the checksums verified. The first build was interrupted and begun again. The second had an empty cache.
- **§A4** met no revoked bank in the 13 runs. Seeds 810004 and 810005 had five orders to revoke one, in 106 rounds, and no violation. The whole check now has such a run.

The list still has all 112 promises of 3bbdef7, and twelve more. Each has its id and its words, except that §C6 and §V4 name their source differently.

`sealedsum version 0.1.0+d313f4b (protocol 8, kit 4, data 4, backup 4)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 716626 | `--nodes 5 --edges 0.6` | 29 | 133 | 3 | 2,736 | 0 |
| 716627 | `--nodes 3 --edges 0.6` | 33 | 156 | 9 | 3,326 | 0 |
| 716628 | `--nodes 7 --groups 2 --disasters 0.3` | 32 | 150 | 6 | 2,935 | 0 |
| 716629 | `--nodes 3 --holders 4 --disasters 0.3` | 38 | 183 | 11 | 5,187 | 0 |
| 716630 | `--nodes 5 --models cards counts --disasters 0.3` | 157 | 682 | 5 | 13,250 | 0 |
| 716631 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 27 | 122 | 4 | 2,661 | 0 |
| 716632 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 25 | 111 | 9 | 2,787 | 0 |
| 716633 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 69 | 328 | 71 | 6,149 | 0 |
| 716634 | `--nodes 7 --edges 0.6` | 26 | 115 | 3 | 2,814 | 0 |
| 716635 | `--nodes 3 --only lost-before-drain wrong-clock` | 41 | 183 | 8 | 3,440 | 0 |
| 716636 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 27 | 127 | 12 | 2,596 | 0 |
| 716637 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 28 | 142 | 29 | 2,887 | 0 |
| 716638 | `--nodes 3 --models cards --only reshape kill` | 82 | 376 | 5 | 5,860 | 0 |
| all | | 614 | 2,808 | 175 | 56,628 | 0 |

67 of 69 cases passed. Overrides that a cluster asked for: 1, and 1 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 2,788, cases: 1) |
| §S2 | held in part: only the campaign cuts the power (occasions: 2, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (occasions: 3, cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15; otherwise held (answers: 3,802, cases: 3) |
| §S5 | held (occasions: 36) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 2, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §C2 | held (answers: 5,297, cases: 1) |
| §C3 | held (answers: 2,808) |
| §C4 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §C5 | **broken** by open bug 1, 7, 104; otherwise held (answers: 13,451, cases: 3) |
| §C6 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §C7 | held (occasions: 342) |
| §C8 | held (occasions: 1,575, cases: 1) |
| §C9 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 104; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §R2 | held (answers: 4,989, cases: 1) |
| §R3 | **broken** by open bug 1, 7; otherwise held (answers: 21,802, cases: 3) |
| §R4 | held (answers: 472) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 620, cases: 1) |
| §R6 | held (answers: 53,176) |
| §R7 | held (answers: 6,216, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §Q2 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §Q3 | **broken** by open bug 14; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §Q4 | held (answers: 1,168) |
| §Q5 | held (occasions: 1,244) |
| §Q6 | held (answers: 303, cases: 1) |
| §Q7 | held (answers: 1,555, cases: 1) |
| §Q8 | held (answers: 380, cases: 1) |
| §Q9 | held (answers: 634) |
| §Q10 | **broken** by open bug 115, 120; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst`, `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` |
| §F1 | held (answers: 52, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20; otherwise held (occasions: 5, cases: 4) |
| §F3 | held in part: given up where lost disks may be a majority, or a small cluster has lost a node (answers: 631) |
| §F4 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §F5 | held (occasions: 3, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 31) |
| §F8 | held (occasions: 2, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 2, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 10, cases: 1) |
| §F11 | held (answers: 4, cases: 1) |
| §F12 | held (occasions: 1,244, cases: 1) |
| §F13 | held (occasions: 5) |
| §F14 | **broken** by open bug 104; otherwise held (occasions: 17) |
| §F15 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 1) |
| §A1 | held (occasions: 8) |
| §A2 | held (occasions: 7, cases: 1) |
| §A3 | held (occasions: 8, cases: 1) |
| §A4 | held (occasions: 5) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 137, cases: 2) |
| §A6 | held (occasions: 4, cases: 1) |
| §A7 | held (answers: 1) |
| §A8 | held (occasions: 8, cases: 1) |
| §A9 | held (occasions: 5, cases: 4) |
| §A10 | **broken** by open bug 45; otherwise held (occasions: 5, cases: 4) |
| §A11 | held (answers: 128, cases: 1) |
| §A12 | held in part: a round is given up after an expulsion (occasions: 25, cases: 1) |
| §A13 | held (occasions: 1) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | held (occasions: 4) |
| §K3 | held (cases: 1) |
| §K4 | **broken** by open bug 45; otherwise held in part: a round is given up after an expulsion (occasions: 4, cases: 2) |
| §K5 | held (answers: 634) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 1) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 173, cases: 1) |
| §M2 | held (occasions: 6, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 26) |
| §X2 | held in part: only a fixed list of lies (cases: 3) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 6,216, cases: 1) |
| §X6 | held (answers: 614, cases: 3) |
| §X7 | **broken** by open bug 45, 135; otherwise held in part: only a revoked node, and a deleted order (cases: 2) |
| §X8 | held (cases: 1) |
| §X9 | held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | **broken** by open bug 135 |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 1) |
| §H2 | held (occasions: 19, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | held (occasions: 4) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 1) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 53,176, cases: 1) |
| §B2 | held (cases: 1) |
| §B3 | held (occasions: 87) |
| §B4 | held (cases: 3) |
| §B5 | held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 1) |
| §B8 | held (cases: 1) |
| §B9 | **broken** by open bug 118; otherwise held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 1) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 7, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 10,362) |
| §V5 | held in part: on one machine (cases: 1) |

These bugs are open too, and are not yet counted against any promise: [121, 122].

## What held up Harrowgate's banks

**They waited in the script's own proxy, before they had reached a node.** It starts a Python thread for each connection, and could not take them as fast as 300 banks opened them.
The burst was played twice more with the programs of d313f4b, while another process read the kernel's queues every two seconds. Only the proxy differed.

| the proxy | most connections that waited for it to accept them | for the nodes | its threads | `overloaded` | receipts |
| --- | --- | --- | --- | --- | --- |
| as it was | 3,918 | 51 | up to 1,718 | 0 | 223, with the close at 20 s |
| four processes with no threads, for all but the stragglers | 0 | 42 | | 53 | all 300, by 16 s |

In the first, over 2,200 connections waited at every reading from the fifth second on, while from the seventh at least 2.8 of the ten cores were idle. The nodes took 0.2 s for a piece, on average.
The run that lost 156 banks kept no such figures, but it had the same script and the same signs.

So the case was wrong in two ways. Its banks did not reach the nodes. And once they did, nodes with a fifth of the time were fast enough for all of them. (That share was 30% when it was measured.)

**The replacement** keeps the case's name, its 300 banks, its times and all its assertions. In the burst, the banks that are not stragglers use the new proxy. The nodes are stopped as before, and also
get at most a fifth of the processor time that the first round took, so a faster machine does not escape the overload. `overloaded` must now be said in the burst itself. A first try with a half of that time
failed, because all 300 banks got in and the round rightly closed early. With a fifth it was run once, and passed: 266 refusals, 49 receipts, the close at 20.1 s, and at most 282 MB.
**The stragglers needed 7 s, and took 15 to 20 s of the 20**, so bug 120 can fail this case too. Nobody else has checked the replacement yet.

## What the checker excused, and what it lacked

The same check read the scripts against the promises. These were too lenient, and are now stricter. Nobody else has checked these changes yet, or the three new excuses in the next section.

| what passed unseen | now | shown by |
| --- | --- | --- |
| A panic in a request. The flood's case searched the logs for one, but nodes log it only at the debug level. | Nodes run at that level, and every run and case searches. | A planted panic passed the old case, and fails the new one. |
| A crash during a case, since `wait` restarts what has stopped, and a failure at SIGTERM. | Both fail. | Not shown. |
| A node that called its latest round `abandoned` or `expired` after a recovery. No check judged those answers. | They are judged like any fetch's. | Doctored records. |
| A status with no latest round, at any time. | Only after a restore or a lossy override. | A doctored record. |
| Up to eight overrides for one lost node, since `override_if_asked` listens again. | Two, as in the runbook. | A doctored record. |
| A lossy override after `old-disks`, `two-old-disks` or `lost-result`, however many voters there were. | Not after two disks, if five nodes had a vote. | Not shown. Votes move, so the last two had only three and four, and are still excused. |
| The time spent listening for an override was left out of the time to recover. | It is counted. | |

The rest of `override_if_asked` is as strict as the list of what is given up. Two leniencies remain. A node may exit when its ledger's files are damaged under it, which §F11 does not say.
And the check of the deadline excuses a bank's absence in every round, if that bank was ever suspended or revoked.

`cases_of_mends.py` has 14 new cases, for bugs 98 to 101, 104, 105, 108 to 111, 114 to 117 and 119. All pass on d313f4b, after four had mistakes of their own mended. None was run against a program that lacks the mend.
The episode `rot-in-turn` plays the fault of bug 122. It ran 15 times on d313f4b, on four and five nodes, and the ledger recovered by itself each time. [The README](../lab/promises/README.md#what-it-cannot-see) lists what is still not played.

## The stricter scripts, at 2daea08 and 2d00847

These commits have some of the later mends, and are not the final code. At 2daea08, 76 of 78 cases passed. The campaigns and the three cases of Harrowgate were left out.
One failure was bug 135. The other was a race in the case of rot, which looked for a record before a node had saved it. It now waits for that.

Seven runs, with the seeds 117372 to 117378, had 441 rounds, 1,942 receipts, 107 faults and 35,984 calls. They had two violations, both of §F11:

- **A node that ran through a lossy override exited.** The mend of bug 131 does that on purpose, and a paused node confirmed that d313f4b did not. So that part of §F11 is [given up](../lab/promises/promises.md#given-up), and just that exit is now excused.
- The new search found a panic by which etcd hangs up on a caller, on purpose. That was a false alarm, and just that panic is now passed over.

At 2d00847, seven cases of etcd, Python and key holders passed. A run of restores with key holders, seed 810006, **stalled in its fourth restore**: since the last mend of bug 47, holders refuse
a first round whose banks name different bases, until an operator acts. That part of §F3 is now listed as given up, and the script abandons such a round.

With that, four such runs (seeds 810006 to 810009) had 37 restores, 175 rounds and five refused rounds, and none stalled. They had two violations. One was the script's: a cheat sent the same values to two rounds,
and was rightly refused. Its values now differ, and a short run with that had no violation. The other is a new bug, [136](bugs/136-a-call-that-spans-a-restore.md), which breaks §R6.

## The whole check, at 6334da1

This was `make check-promises ARGS='--jobs 24 --seconds 150'`, once, with new seeds, in seven minutes on 32 cores, by somebody who wrote none of the product. The scripts were those of that commit, and excused nothing new.
**One of 15 runs had a violation and two of 83 cases failed, so the check as a whole failed.** No sum was wrong, no receipt was lost, no published round changed, and no run stalled.
The two campaigns and Harrowgate's 300 banks passed. §V5 was not checked.

- `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` left out all five stragglers. That is [bug 120](bugs/120-a-rush-holds-a-straggler-back.md).
- `a-bank-whose-link-freezes-sends-little-twice` failed: a bank sent 121% of what it sends over a good link, and 115% is allowed. All had receipts. Three more tries, on a much quieter machine, gave 101, 161 and 101%.
  So freezes of 3 s can still cost pieces, which [bug 115](bugs/115-a-link-that-freezes.md#what-is-left) had counted as mended. The cause was not found.
  The table also blames §Q5, which the case names too, though every bank got its receipt.
- **In run 850661 a node ended without a word, and that is not explained** (§F11). It was five seconds old, and the first fault came a second later. Its log has no panic, no error and no "draining", its peers saw their connections end,
  and the kernel logged no shortage of memory. That looks like a signal. It came within 0.1 s of the end of the shell that had started the check, but no other node of any job ended so, and no sender was found.
  The record did not keep the exit status, and now does. Its first episode was played six more times, and no node ended. The node was restarted, and the run had no other violation. It has no bug number, since nothing shows yet that the program was at fault.

One of those six replays reported "round 9 does not follow round 9". That was the script's mistake. A killed export had left a temporary copy of that manifest, the same to the byte, and the script read it as a second one.
It now passes over names with a suffix. Nobody else has checked that change yet. The export does leave that file behind, and its audit passes.

Before the whole check, eight short runs (seeds 920001 to 920008) and 26 cases tried overrides, restores with key holders and rot, on two earlier commits. No script had to change for the new runbook, and all those cases passed.
One run stalled by a mistake of the script: `lost-before-drain` with `--nodes 4` waits for three voters, while four of five [rightly keep their votes](../docs/operations.md#what-three-nodes-cost). The whole check does not play that pair.
No run had key holders refuse a round after a restore, so that step of the guide is still not checked.

`sealedsum version 0.1.0+6334da10 (protocol 10, kit 4, data 4, backup 4)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 850655 | `--nodes 5 --edges 0.6` | 27 | 135 | 6 | 3,915 | 0 |
| 850656 | `--nodes 3 --edges 0.6` | 54 | 240 | 18 | 4,651 | 0 |
| 850657 | `--nodes 7 --groups 2 --disasters 0.3` | 38 | 181 | 14 | 4,378 | 0 |
| 850658 | `--nodes 3 --holders 4 --disasters 0.3` | 35 | 168 | 13 | 4,343 | 0 |
| 850659 | `--nodes 5 --models cards counts --disasters 0.3` | 174 | 794 | 7 | 12,642 | 0 |
| 850660 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 31 | 142 | 6 | 3,181 | 0 |
| 850661 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 42 | 174 | 21 | 4,229 | 1 |
| 850662 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 94 | 416 | 8 | 8,161 | 0 |
| 850663 | `--nodes 7 --edges 0.6` | 38 | 173 | 11 | 3,714 | 0 |
| 850664 | `--nodes 3 --only lost-before-drain wrong-clock` | 45 | 219 | 10 | 4,149 | 0 |
| 850665 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 52 | 237 | 16 | 4,681 | 0 |
| 850666 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 39 | 196 | 42 | 4,826 | 0 |
| 850667 | `--nodes 3 --models cards --only reshape kill` | 111 | 495 | 15 | 8,046 | 0 |
| 850668 | `--nodes 4 --only rot-in-turn` | 58 | 275 | 32 | 4,025 | 0 |
| 850669 | `--nodes 3 --only revoke suspend rotate kill` | 45 | 189 | 20 | 3,925 | 0 |
| all | | 883 | 4,034 | 239 | 78,866 | 1 |

81 of 83 cases passed. Overrides that a cluster asked for: 1, and 2 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 4,000, cases: 1) |
| §S2 | held in part: only the campaign cuts the power (occasions: 10, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15; otherwise held (answers: 5,574, cases: 3) |
| §S5 | held (occasions: 84) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 10, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14; otherwise held (answers: 11,011, cases: 2) |
| §C2 | held (answers: 7,280, cases: 1) |
| §C3 | held (answers: 4,034) |
| §C4 | held (answers: 7,894, cases: 1) |
| §C5 | **broken** by open bug 1, 7, 104; otherwise held (answers: 18,847, cases: 5) |
| §C6 | held (answers: 7,011, cases: 8) |
| §C7 | held (occasions: 396) |
| §C8 | held (occasions: 2,281, cases: 1) |
| §C9 | held (answers: 259, cases: 2) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 104; otherwise held (answers: 18,847, cases: 5) |
| §R2 | held (answers: 7,011, cases: 1) |
| §R3 | **broken** by open bug 1, 7; otherwise held (answers: 33,530, cases: 4) |
| §R4 | **broken** by open bug 130; otherwise held (answers: 719, cases: 1) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 1,151, cases: 1) |
| §R6 | held (answers: 74,610) |
| §R7 | held (answers: 8,136, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | held (answers: 883, cases: 1) |
| §Q2 | held (answers: 683, occasions: 9, cases: 3) |
| §Q3 | **broken** by open bug 14; otherwise held (answers: 1,786, cases: 1) |
| §Q4 | held (answers: 1,786) |
| §Q5 | **a check of it failed**: `a-bank-whose-link-freezes-sends-little-twice` |
| §Q6 | held (answers: 436, cases: 2) |
| §Q7 | held (answers: 1,153, cases: 1) |
| §Q8 | held (answers: 498, cases: 1) |
| §Q9 | held (answers: 1,086) |
| §Q10 | **broken** by open bug 115, 120, 137; otherwise **a check of it failed**: `a-bank-whose-link-freezes-sends-little-twice`, `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` |
| §F1 | held (answers: 109, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20; otherwise held (occasions: 14, cases: 6) |
| §F3 | held in part: given up where lost disks may be a majority, a small cluster has lost a node, or key holders meet two histories (answers: 1,050, cases: 1) |
| §F4 | held (occasions: 3, cases: 2) |
| §F5 | held (occasions: 4, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 78) |
| §F8 | held (occasions: 36, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 10, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 17, cases: 1) |
| §F11 | **a check of it failed**: `stays_up` in run 850661 |
| §F12 | held (occasions: 1,708, cases: 1) |
| §F13 | held (occasions: 5) |
| §F14 | **broken** by open bug 104; otherwise held (occasions: 25, cases: 1) |
| §F15 | held in part: the ledger's size is not followed (cases: 4) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 2) |
| §A1 | held (occasions: 11) |
| §A2 | held (occasions: 4, cases: 2) |
| §A3 | held (occasions: 6, cases: 3) |
| §A4 | held (occasions: 10) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 28, cases: 3) |
| §A6 | held (occasions: 9, cases: 1) |
| §A7 | held (answers: 3) |
| §A8 | held (occasions: 10, cases: 1) |
| §A9 | held (occasions: 2, cases: 6) |
| §A10 | held (occasions: 2, cases: 5) |
| §A11 | held (answers: 259, cases: 1) |
| §A12 | held in part: a round is given up after an expulsion (occasions: 64, cases: 1) |
| §A13 | held (occasions: 1) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | held (occasions: 4, cases: 1) |
| §K3 | held (cases: 1) |
| §K4 | held in part: a round is given up after an expulsion (occasions: 28, cases: 3) |
| §K5 | held (answers: 1,086) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 212, cases: 1) |
| §M2 | held (occasions: 9, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 30) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 8,136, cases: 1) |
| §X6 | held (answers: 883, cases: 3) |
| §X7 | **broken** by open bug 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 23, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | held (occasions: 4, cases: 1) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 1) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 74,610, cases: 1) |
| §B2 | held (cases: 1) |
| §B3 | held (occasions: 31) |
| §B4 | held (cases: 3) |
| §B5 | held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 8, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 15,355) |
| §V5 | not checked |

## The whole check, at 653fd0b

This was `make check-promises ARGS='--jobs 8 --seconds 150'`, once, with new seeds, in 17 minutes on 8 cores, by somebody who wrote none of the product. The scripts were those of that commit.
One more run shared those cores for most of the time. **None of 15 runs had a violation, but two of 83 cases failed, so the check as a whole failed.** Both are open bugs.
No sum was wrong, no receipt was lost, no published round changed, and no run stalled. The two campaigns and Harrowgate's 300 banks passed.
§V5 was not checked. No run happened to reach §F13 or §A7, but [the later ones](#stricter-checks-and-storms-of-faults) did.

- `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` left out all five stragglers. That is [bug 120](bugs/120-a-rush-holds-a-straggler-back.md).
- `a-bank-whose-link-freezes-sends-little-twice` failed with 141%, where 115% is allowed. All had receipts. That is [bug 115](bugs/115-a-link-that-freezes.md), and **a cause is now known**.
  A bank that was built with trace lines failed in one of three tries. When a ping is late, the bank takes its link to work if any other node has answered since that ping was sent (`await`, in `transport/uplink.go`).
  On a slow link pings overlap, so such an answer can come just before a freeze begins. In the trace it came 29 ms after the ping was sent. The bank gave up a sound node after 1.3 s, with two pieces under way.

`sealedsum version 0.1.0+653fd0b4 (protocol 10, kit 4, data 4, backup 4)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 463509 | `--nodes 5 --edges 0.6` | 51 | 225 | 6 | 4,307 | 0 |
| 463510 | `--nodes 3 --edges 0.6` | 53 | 238 | 18 | 4,219 | 0 |
| 463511 | `--nodes 7 --groups 2 --disasters 0.3` | 43 | 191 | 6 | 3,975 | 0 |
| 463512 | `--nodes 3 --holders 4 --disasters 0.3` | 36 | 168 | 7 | 3,470 | 0 |
| 463513 | `--nodes 5 --models cards counts --disasters 0.3` | 161 | 695 | 2 | 11,469 | 0 |
| 463514 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 33 | 147 | 9 | 3,173 | 0 |
| 463515 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 38 | 159 | 23 | 3,460 | 0 |
| 463516 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 82 | 361 | 5 | 7,030 | 0 |
| 463517 | `--nodes 7 --edges 0.6` | 29 | 117 | 10 | 2,963 | 0 |
| 463518 | `--nodes 3 --only lost-before-drain wrong-clock` | 50 | 214 | 10 | 3,825 | 0 |
| 463519 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 42 | 190 | 6 | 2,954 | 0 |
| 463520 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 34 | 159 | 36 | 3,092 | 0 |
| 463521 | `--nodes 3 --models cards --only reshape kill` | 90 | 398 | 10 | 6,098 | 0 |
| 463522 | `--nodes 4 --only rot-in-turn` | 46 | 210 | 20 | 2,981 | 0 |
| 463523 | `--nodes 3 --only revoke suspend rotate kill` | 39 | 164 | 13 | 3,005 | 0 |
| all | | 827 | 3,636 | 181 | 66,021 | 0 |

81 of 83 cases passed. Overrides that a cluster asked for: 0, and 2 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 3,627, cases: 1) |
| §S2 | held in part: only the campaign cuts the power (occasions: 7, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (occasions: 4, cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15; otherwise held (answers: 5,046, cases: 3) |
| §S5 | held (occasions: 61) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 6, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14; otherwise held (answers: 10,347, cases: 2) |
| §C2 | held (answers: 6,984, cases: 1) |
| §C3 | held (answers: 3,636) |
| §C4 | held (answers: 7,547, cases: 1) |
| §C5 | **broken** by open bug 1, 7, 104; otherwise held (answers: 16,986, cases: 5) |
| §C6 | held (answers: 6,720, cases: 8) |
| §C7 | held (occasions: 374) |
| §C8 | held (occasions: 2,136, cases: 1) |
| §C9 | held (answers: 170, cases: 2) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 104; otherwise held (answers: 16,986, cases: 5) |
| §R2 | held (answers: 6,720, cases: 1) |
| §R3 | **broken** by open bug 1, 7; otherwise held (answers: 28,288, cases: 4) |
| §R4 | **broken** by open bug 130; otherwise held (answers: 667, cases: 1) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 956, cases: 1) |
| §R6 | held (answers: 62,337) |
| §R7 | held (answers: 6,759, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | held (answers: 827, cases: 1) |
| §Q2 | held (answers: 645, occasions: 9, cases: 3) |
| §Q3 | **broken** by open bug 14; otherwise held (answers: 1,539, cases: 1) |
| §Q4 | held (answers: 1,539) |
| §Q5 | **a check of it failed**: `a-bank-whose-link-freezes-sends-little-twice` |
| §Q6 | held (answers: 358, cases: 2) |
| §Q7 | held (answers: 945, cases: 1) |
| §Q8 | held (answers: 494, cases: 1) |
| §Q9 | held (answers: 594) |
| §Q10 | **broken** by open bug 115, 120, 137; otherwise **a check of it failed**: `a-bank-whose-link-freezes-sends-little-twice`, `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` |
| §F1 | held (answers: 81, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20; otherwise held (occasions: 11, cases: 6) |
| §F3 | held in part: given up where lost disks may be a majority, a small cluster has lost a node, or key holders meet two histories (answers: 896, cases: 1) |
| §F4 | held (occasions: 1, cases: 2) |
| §F5 | held (occasions: 5, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 56) |
| §F8 | held (occasions: 23, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 6, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 16, cases: 1) |
| §F11 | held in part: given up for a node that runs through a lossy override (answers: 4, cases: 2) |
| §F12 | held (occasions: 1,623, cases: 1) |
| §F13 | not checked |
| §F14 | **broken** by open bug 104; otherwise held (occasions: 13, cases: 1) |
| §F15 | held in part: the ledger's size is not followed (cases: 4) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 2) |
| §A1 | held (occasions: 3) |
| §A2 | held (occasions: 11, cases: 2) |
| §A3 | held (occasions: 15, cases: 3) |
| §A4 | held (occasions: 8) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 199, cases: 3) |
| §A6 | held (occasions: 5, cases: 1) |
| §A7 | not checked |
| §A8 | held (occasions: 4, cases: 1) |
| §A9 | held (occasions: 2, cases: 6) |
| §A10 | held (occasions: 2, cases: 5) |
| §A11 | held (answers: 170, cases: 1) |
| §A12 | held in part: a round is given up after an expulsion (occasions: 44, cases: 1) |
| §A13 | held (occasions: 4) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | held (occasions: 7, cases: 1) |
| §K3 | held (cases: 1) |
| §K4 | held in part: a round is given up after an expulsion (occasions: 8, cases: 3) |
| §K5 | held (answers: 594) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 183, cases: 1) |
| §M2 | held (occasions: 5, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 30) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 6,759, cases: 1) |
| §X6 | held (answers: 827, cases: 3) |
| §X7 | **broken** by open bug 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 19, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | held (occasions: 4, cases: 1) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 1) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 62,337, cases: 1) |
| §B2 | held (cases: 1) |
| §B3 | held (occasions: 28) |
| §B4 | held (cases: 3) |
| §B5 | held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 11, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 13,543) |
| §V5 | not checked |

## Stricter checks, and storms of faults

The same tester read the checker for what it did not look at. Each of these is now checked.

| what could have passed unseen | the check now |
| --- | --- |
| A bank gets into a round after another was told `round_closed`, or gets `round_not_open` for a round that the status had shown open. | `closed_for_good` |
| A round that was called `abandoned` publishes, takes an upload, or gives another answer later. | `closed_for_good` |
| A revoked, suspended or stale bank gets into a sum through a call that was killed, and so showed no receipt. | `rightly_inside` |
| A round with a deadline of 20 s closes after 0.7 s, or an early round closes without a bank that is suspended only later. | `deadline` |
| A process ends by a signal, or a key holder exits, in an episode in which its disk was full. | `stays_up` |

Until now each episode had a few faults, and then waited for the cluster to be whole. [Six new kinds](../lab/promises/README.md) overlap faults for longer, kill nodes as they start, and make their calls to the disk fail.
They were played with the stricter checks on three commits, none of which is the final code.

| seed | commit | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 141001 | 653fd0b | `--nodes 3 --seconds 200 --only few-files failing-calls storm killed-catching-up` | 118 | 564 | 65 | 7,105 | 1 |
| 141002 | 653fd0b | `--nodes 3 --holders 4 --seconds 240 --only few-files failing-calls` | 138 | 595 | 19 | 9,052 | 3 |
| 141003 | 653fd0b | `--nodes 5 --models cards --seconds 400 --only storm killed-catching-up long-absence` | 269 | 1,160 | 85 | 21,852 | 0 |
| 141004 | 653fd0b | `--nodes 3 --seconds 420 --only storm killed-catching-up long-absence` | 94 | 409 | 69 | 8,153 | 0 |
| 141005 | 653fd0b | `--nodes 7 --groups 2 --seconds 420 --only storm killed-catching-up few-files` | 88 | 403 | 113 | 7,779 | 0 |
| 141006 | 653fd0b | `--nodes 3 --holders 4 --seconds 420 --only storm long-absence killed-catching-up` | 64 | 296 | 165 | 7,484 | 0 |
| 141007 | 653fd0b | `--nodes 4 --seconds 420 --only storm killed-catching-up failing-calls` | 96 | 418 | 107 | 8,686 | 1 |
| 141008 | 653fd0b | `--nodes 3 --models cards --seconds 420 --disasters 0.5 --edges 0.3 --drills 0.3` | 213 | 955 | 19 | 17,601 | 0 |
| 141009 | 653fd0b | `--nodes 6 --groups 2 --holders 4 --seconds 420 --disasters 0.4 --edges 0.3 --drills 0.2` | 59 | 277 | 22 | 7,868 | 0 |
| 141010 | 9715129 | `--nodes 3 --seconds 480 --only storm-and-disk` | 93 | 402 | 278 | 10,877 | 0 |
| 141011 | 9715129 | `--nodes 5 --seconds 480 --only storm-and-disk killed-catching-up` | 113 | 498 | 211 | 10,729 | 0 |
| 141012 | 9715129 | `--nodes 3 --holders 4 --seconds 480 --only storm-and-disk` | 81 | 357 | 432 | 11,098 | 0 |
| 141013 | 9715129 | `--nodes 6 --groups 2 --seconds 480 --only storm-and-disk` | 121 | 518 | 215 | 10,403 | 0 |
| 141014 | 9715129 | `--nodes 4 --seconds 480 --only storm-and-disk storm revoked-runs` | 128 | 541 | 199 | 11,770 | 0 |
| 141015 | 9715129 | `--nodes 3 --seconds 480 --edges 0.5 --disasters 0.4` | 155 | 683 | 70 | 14,837 | 0 |
| 141016 | 2ffb316 | `--nodes 3 --seconds 300 --only storm-and-disk storm` | 99 | 438 | 110 | 7,553 | 0 |
| 141017 | 2ffb316 | `--nodes 5 --seconds 300 --only storm-and-disk killed-catching-up` | 82 | 364 | 143 | 7,199 | 0 |
| 141018 | 2ffb316 | `--nodes 3 --holders 4 --seconds 300 --disasters 0.4 --drills 0.3` | 88 | 390 | 36 | 9,298 | 0 |
| 141019 | 2ffb316 | `--nodes 6 --groups 2 --seconds 300 --disasters 0.3 --edges 0.3` | 87 | 387 | 23 | 8,342 | 0 |
| 141020 | 2ffb316 | `--nodes 3 --models cards --seconds 270 --edges 0.4 --disasters 0.4` | 190 | 851 | 15 | 16,840 | 0 |
| 141021 | 2ffb316 | `--nodes 3 --seconds 300 --only standby checkpoints impatient late-voter rolling wrong-clock orders` | 149 | 686 | 30 | 11,360 | 0 |
| all | | | 2,525 | 11,192 | 2,426 | 225,886 | 5 |

No sum was wrong, no receipt was lost, no published round changed, and no run stalled. No storm needed an operator. Three runs with the faults behind known bugs asked for four overrides, all within what is excused.

- **All five violations are exits (§F11), under the new faults.** Three times a node could not read its kit as it started, because the disk gave errors. It said so and exited, and worked at its next start.
  That is more than §F11 allows in its words, and it is not excused. Twice a node exited because it could not write its ledger, or tidy that ledger's folder. §F11 allows that, and the check now does too under these two faults.
- **No process ended without a word.** The records have 46 exits, all with status 1: 37 of revoked or drained nodes, six for a failed ledger, and those three. So the silent end in run 850661 did not come back, and is still not explained.
- **A fetch can give up at once (§B1).** Between a restore and the order to resume, a fetch of a lost round fails as `unavailable` after 0.1 s, whatever its `--retry-for` and `--wait`. That repeated in three of three tries, and is bug 158.
  A `submit` also ends early if its round is abandoned while it confirms its receipt, which the mend of [bug 106](bugs/106-waiting-to-confirm-a-lost-receipt.md) makes it do on purpose.

A script outside the project also held the first 15 records against the status's count of receipts and its newest round, and looked at each failure's `retry` and each call's length. It found the early fetch, and nothing else.
Calls outlast `--retry-for`, since an attempt that has begun goes on: a `submit` by up to 30 s, on these overloaded cores.

## The whole check, at 3f484f6

This was `make check-promises ARGS='--jobs 20 --seconds 150'`, once, with new seeds, in 9 minutes on 32 cores, by somebody who wrote none of the product. The programs call themselves a4626791, which is 3f484f6 and one stricter check.
The project's tests shared the machine for most of the time, with a load of up to 480, so the runs had few rounds. **None of 15 runs had a violation, but two of 83 cases failed, so the check as a whole failed.**
No sum was wrong, no receipt was lost, no published round changed, and no run stalled. The two campaigns passed, and so did the case of bug 115. §V5 was not checked, and no run happened to reach §F13 or §H5.

- `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` left out all five stragglers. That is [bug 120](bugs/120-a-rush-holds-a-straggler-back.md).
- `harrowgate-with-stragglers-a-kill-and-a-burst` failed because **no node said `overloaded` in the burst, though 256 of the 300 banks missed that round (§Q10). The cause is not established, and the product is not cleared.**
  Both rounds had the right sum and every receipt, the burst closed on time, and its five stragglers were in. The assertions on memory and exits were not reached. The table blames all the case's promises.

To find that cause, the case was played five more times, while another thread read the kernel's queues. All five passed, which does not undo the failure. The first two shared the machine with each other, and so did the last three.

| programs | `overloaded` | receipts | most connections that waited for the nodes to accept them | for the proxies |
| --- | --- | --- | --- | --- |
| these | 143 | 80 | 75 | 28 |
| 653fd0b | 5 | 38 | 962 | 0 |
| these | 202 | 35 | 188 | 16 |
| these | 165 | 29 | 497 | 11 |
| 653fd0b | 154 | 45 | 357 | 1 |

So in these five the banks did reach the nodes. The older programs once came close to the same failure, and the gate's code has not changed since them. A likely cause is that starved nodes spend their time on new connections,
where a bank waits before any queue that could refuse it. That would be a fault of the product. It is not shown, since the run that failed kept no such figures.

**The stricter check** is `stays_up`. While a node cannot open files or its disk gives errors, it now excuses only an exit that names a failed *write* to the ledger. The whole check does not play those faults, so one more run did:
seed 673301, `--nodes 3 --seconds 90 --only few-files failing-calls`, with 133 rounds, 917 receipts, 11 faults and 6,098 calls. It had one violation, of §F11, which the former check would have reported too.
A node exited as it started, because its disk failed to remove `temp` from the ledger's folder. That is one more step of the start that does not wait, as in [bug 164](bugs/164-a-failed-read-of-the-kit.md). Nothing was lost.

`sealedsum version 0.1.0+a4626791 (protocol 10, kit 4, data 4, backup 5)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 673283 | `--nodes 5 --edges 0.6` | 18 | 83 | 2 | 2,951 | 0 |
| 673284 | `--nodes 3 --edges 0.6` | 40 | 181 | 8 | 3,607 | 0 |
| 673285 | `--nodes 7 --groups 2 --disasters 0.3` | 17 | 83 | 6 | 2,294 | 0 |
| 673286 | `--nodes 3 --holders 4 --disasters 0.3` | 15 | 76 | 7 | 3,362 | 0 |
| 673287 | `--nodes 5 --models cards counts --disasters 0.3` | 96 | 427 | 4 | 8,900 | 0 |
| 673288 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 23 | 104 | 32 | 2,348 | 0 |
| 673289 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 19 | 91 | 9 | 2,922 | 0 |
| 673290 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 50 | 253 | 7 | 5,082 | 0 |
| 673291 | `--nodes 7 --edges 0.6` | 11 | 54 | 6 | 2,166 | 0 |
| 673292 | `--nodes 3 --only lost-before-drain wrong-clock` | 24 | 122 | 5 | 3,059 | 0 |
| 673293 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 21 | 101 | 3 | 2,241 | 0 |
| 673294 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 19 | 105 | 35 | 3,194 | 0 |
| 673295 | `--nodes 3 --models cards --only reshape kill` | 59 | 269 | 5 | 4,750 | 0 |
| 673296 | `--nodes 4 --only rot-in-turn` | 24 | 112 | 12 | 2,140 | 0 |
| 673297 | `--nodes 3 --only revoke suspend rotate kill` | 22 | 97 | 10 | 2,826 | 0 |
| all | | 458 | 2,158 | 151 | 51,842 | 0 |

81 of 83 cases passed. Overrides that a cluster asked for: 1, and 1 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 2,143, cases: 1) |
| §S2 | **broken** by open bug 177; otherwise held in part: only the campaign cuts the power (occasions: 4, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15; otherwise held (answers: 2,946, cases: 3) |
| §S5 | held (occasions: 40) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 3, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §C2 | held (answers: 3,991, cases: 1) |
| §C3 | held (answers: 2,158) |
| §C4 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §C5 | **broken** by open bug 1, 7, 104, 183; otherwise held (answers: 11,015, cases: 5) |
| §C6 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §C7 | held (occasions: 207) |
| §C8 | held (occasions: 1,193, cases: 1) |
| §C9 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 104; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §R2 | held (answers: 3,623, cases: 1) |
| §R3 | **broken** by open bug 1, 7; otherwise held (answers: 19,862, cases: 4) |
| §R4 | held (answers: 345, cases: 1) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 463, cases: 1) |
| §R6 | held (answers: 48,745) |
| §R7 | held (answers: 6,640, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §Q2 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §Q3 | **broken** by open bug 14; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §Q4 | held (answers: 893) |
| §Q5 | held (occasions: 981, cases: 1) |
| §Q6 | held (answers: 216, cases: 2) |
| §Q7 | held (answers: 1,369, cases: 1) |
| §Q8 | held (answers: 2,412, cases: 1) |
| §Q9 | held (answers: 207) |
| §Q10 | **broken** by open bug 115, 120, 137; otherwise **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst`, `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` |
| §F1 | held (answers: 47, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20, 177; otherwise held (occasions: 6, cases: 6) |
| §F3 | **broken** by open bug 146; otherwise held in part: given up where lost disks may be a majority, a small cluster has lost a node, or key holders meet two histories (answers: 546, cases: 1) |
| §F4 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §F5 | held (occasions: 2, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 35) |
| §F8 | held (occasions: 14, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 4, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 10, cases: 1) |
| §F11 | **broken** by open bug 164; otherwise held in part: given up for a node that runs through a lossy override (answers: 1, cases: 2) |
| §F12 | held (occasions: 981, cases: 1) |
| §F13 | not checked |
| §F14 | **broken** by open bug 104, 177, 183; otherwise held (occasions: 8, cases: 1) |
| §F15 | **a check of it failed**: `harrowgate-with-stragglers-a-kill-and-a-burst` |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 2) |
| §A1 | held (occasions: 3) |
| §A2 | held (occasions: 3, cases: 2) |
| §A3 | held (occasions: 6, cases: 3) |
| §A4 | **broken** by open bug 146; otherwise held (occasions: 3) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 45, cases: 3) |
| §A6 | held (occasions: 4, cases: 1) |
| §A7 | held (answers: 1) |
| §A8 | held (occasions: 7, cases: 1) |
| §A9 | held (occasions: 5, cases: 6) |
| §A10 | held (occasions: 5, cases: 5) |
| §A11 | held (answers: 146, cases: 1) |
| §A12 | **broken** by open bug 160; otherwise held in part: a round is given up after an expulsion (occasions: 24, cases: 1) |
| §A13 | held (occasions: 1) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | held (occasions: 4, cases: 1) |
| §K3 | held (cases: 1) |
| §K4 | held in part: a round is given up after an expulsion (occasions: 7, cases: 3) |
| §K5 | held (answers: 207) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 117, cases: 1) |
| §M2 | held (occasions: 3, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | **broken** by open bug 172, 184; otherwise held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 30) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 6,640, cases: 1) |
| §X6 | held (answers: 458, cases: 3) |
| §X7 | **broken** by open bug 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 9, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | **broken** by open bug 146; otherwise held (cases: 1) |
| §H5 | **broken** by open bug 20; otherwise not checked |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 48,745, cases: 1) |
| §B2 | **broken** by open bug 160; otherwise held (cases: 1) |
| §B3 | held (occasions: 60) |
| §B4 | held (cases: 3) |
| §B5 | held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 4, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 8,396) |
| §V5 | not checked |

## The whole check, at facee1e6

This was `make check-promises ARGS='--jobs 10 --seconds 150'`, once, with new seeds, in 16 minutes on 8 cores, by somebody who wrote none of the product. The case of `--release` ran beside it on the same cores, so the runs had few rounds.
**None of 15 runs had a violation, but one of 84 cases failed, so the check as a whole failed.** No sum was wrong, no receipt was lost, no published round changed, and no run stalled. Mends that came after that commit are not covered, and the table does not know of bugs from 185 on.

- `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` left out all five stragglers. That is [bug 120](bugs/120-a-rush-holds-a-straggler-back.md).
- A further load found [bug 200](bugs/200-a-burst-starves-the-ledger.md), which breaks §Q10 too. It now has a case, which the 84 do not include.

The last check had not reached three promises. These trials are in addition to the table.

| promise | what was done | result |
| --- | --- | --- |
| §V5 | The release was built twice, once from an empty cache. It was signed with a new key, and verified as the guide says. | The 26 files were the same. The signature was good, and was refused for a changed list. |
| §F13 | Seed 227601, `--nodes 3 --only rolling`: 60 restarts, 135 rounds and 6,123 calls. | no violation |
| §F13, §H5 | Seed 227602, `--nodes 5 --holders 4 --only old-holder rolling kill`: 25 restarts, 4 old disks of a holder, 4 kills, 104 rounds and 5,635 calls. | no violation |
| §H5 | In each of three rounds, `strace` first made every fsync fail at two of four holders. Then all holders were killed after each receipt, and the nodes too after the last. | No receipt was given while the fsyncs failed. Each round published with all its banks and the right sum. |

No holder's power was cut, and [bug 20](bugs/20-old-disk-of-a-holder.md) still breaks §H5.

Six more runs had the programs of 25d19dd, for 130 s each. The first four play the kinds of episode that the whole check leaves out.

| seed | cluster | rounds | faults | calls | violations |
| --- | --- | --- | --- | --- | --- |
| 227611 | `--nodes 3 --only storm storm-and-disk` | 42 | 79 | 4,130 | 0 |
| 227612 | `--nodes 5 --only storm storm-and-disk` | 42 | 88 | 3,832 | 0 |
| 227613 | `--nodes 3 --only few-files failing-calls` | 80 | 9 | 4,456 | 0 |
| 227614 | `--nodes 3 --holders 4 --only killed-catching-up long-absence` | 39 | 13 | 3,348 | 0 |
| 227615 | `--nodes 5 --edges 0.6` | 51 | 9 | 4,396 | 0 |
| 227616 | `--nodes 3 --models cards --drills 0.5 --edges 0.4` | 123 | 10 | 7,725 | 0 |

### The overload that was not announced

Harrowgate's burst was played alone, with a trace of each bank's connections and of its waits for a core. **Two different things make most banks miss the round while no node says `overloaded`.** Each row is one run.
The nodes' time is what they used in the 20 s. A bank's wait is the median, over the banks that missed the round, of its longest-waiting thread.

| the banks' priority | other busy processes | the nodes' time | a bank's wait for a core | `overloaded` | banks that missed it | the stragglers |
| --- | --- | --- | --- | --- | --- | --- |
| lowest, as in the case | 0 | 13 s | 1.7 s | 95 | 179 | in at 15 to 21 s |
| lowest | 32 | 10 s | 11 s | **0** | 277 | in at 11 s |
| lowest | 100, and the nodes were never stopped | 8 s | 12 s | **0** | 278 | in at 10 s |
| usual | 32 | 13 s | 0.5 s | 162 | 124 | in at 20 to 21 s |
| usual | 0 | 5 s | 0.5 s | **0** | 275 | all left out |

- **The script starves its own banks on a busy machine** (second and third rows). The nodes then keep up, and have nothing to refuse. The stragglers, which run at the usual priority, get in.
  The failure at 3f484f6 had these signs, on a machine with a load of up to 480. So this is its likely cause, though that run kept no figures that could prove it.
  The case itself, with 32 busy processes during its burst, left out 218 banks and said `overloaded` once. With its banks at the usual priority it said so 302 times, and failed because a straggler was left out. The case was not changed.
- **Nodes with too little time stall before admission** (last row). That is a fault of the product, [bug 200](bugs/200-a-burst-starves-the-ledger.md). It leaves the stragglers out too, which the failures at 2054542 and 3f484f6 did not.

### The results

`sealedsum version 0.1.0+facee1e6 (protocol 10, kit 4, data 4, backup 5)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 227521 | `--nodes 5 --edges 0.6` | 28 | 122 | 4 | 2,412 | 0 |
| 227522 | `--nodes 3 --edges 0.6` | 34 | 151 | 31 | 2,476 | 0 |
| 227523 | `--nodes 7 --groups 2 --disasters 0.3` | 19 | 92 | 34 | 1,479 | 0 |
| 227524 | `--nodes 3 --holders 4 --disasters 0.3` | 21 | 98 | 32 | 1,886 | 0 |
| 227525 | `--nodes 5 --models cards counts --disasters 0.3` | 80 | 352 | 3 | 5,721 | 0 |
| 227526 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 19 | 84 | 8 | 1,869 | 0 |
| 227527 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 18 | 75 | 5 | 1,919 | 0 |
| 227528 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 32 | 146 | 7 | 3,409 | 0 |
| 227529 | `--nodes 7 --edges 0.6` | 43 | 193 | 6 | 3,894 | 0 |
| 227530 | `--nodes 3 --only lost-before-drain wrong-clock` | 29 | 131 | 5 | 2,309 | 0 |
| 227531 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 31 | 141 | 7 | 2,354 | 0 |
| 227532 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 13 | 65 | 4 | 1,588 | 0 |
| 227533 | `--nodes 3 --models cards --only reshape kill` | 55 | 244 | 3 | 3,850 | 0 |
| 227534 | `--nodes 4 --only rot-in-turn` | 27 | 124 | 12 | 2,006 | 0 |
| 227535 | `--nodes 3 --only revoke suspend rotate kill` | 25 | 105 | 8 | 2,094 | 0 |
| all | | 474 | 2,123 | 169 | 39,266 | 0 |

83 of 84 cases passed. Overrides that a cluster asked for: 0, and 1 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 2,108, cases: 1) |
| §S2 | **broken** by open bug 177; otherwise held in part: only the campaign cuts the power (occasions: 3, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15; otherwise held (answers: 2,896, cases: 3) |
| §S5 | held (occasions: 34) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 1, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14; otherwise held (answers: 5,966, cases: 2) |
| §C2 | held (answers: 4,133, cases: 1) |
| §C3 | held (answers: 2,123) |
| §C4 | held (answers: 4,332, cases: 1) |
| §C5 | **broken** by open bug 1, 7, 104, 183; otherwise held (answers: 10,865, cases: 5) |
| §C6 | held (answers: 3,858, cases: 8) |
| §C7 | held (occasions: 172) |
| §C8 | held (occasions: 1,214, cases: 1) |
| §C9 | held (answers: 107, cases: 2) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 104; otherwise held (answers: 10,865, cases: 5) |
| §R2 | held (answers: 3,858, cases: 1) |
| §R3 | **broken** by open bug 1, 7; otherwise held (answers: 15,864, cases: 4) |
| §R4 | held (answers: 360, cases: 1) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 448, cases: 1) |
| §R6 | held (answers: 36,838) |
| §R7 | held (answers: 4,070, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | held (answers: 474, cases: 1) |
| §Q2 | held (answers: 357, occasions: 3, cases: 3) |
| §Q3 | **broken** by open bug 14; otherwise held (answers: 1,126, cases: 1) |
| §Q4 | held (answers: 930) |
| §Q5 | held (occasions: 962, cases: 1) |
| §Q6 | held (answers: 225, cases: 2) |
| §Q7 | held (answers: 536, cases: 1) |
| §Q8 | held (answers: 2,380, cases: 1) |
| §Q9 | held (answers: 176) |
| §Q10 | **broken** by open bug 115, 120, 137; otherwise **a check of it failed**: `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` |
| §F1 | held (answers: 38, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20, 177; otherwise held (occasions: 6, cases: 6) |
| §F3 | **broken** by open bug 146; otherwise held in part: given up where lost disks may be a majority, a small cluster has lost a node, or key holders meet two histories (answers: 501, cases: 1) |
| §F4 | held (cases: 2) |
| §F5 | held (occasions: 2, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 31) |
| §F8 | held (occasions: 14, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 1, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 15, cases: 1) |
| §F11 | **broken** by open bug 164; otherwise held in part: given up for a node that runs through a lossy override (answers: 3, cases: 2) |
| §F12 | held (occasions: 962, cases: 1) |
| §F13 | held (occasions: 5) |
| §F14 | **broken** by open bug 104, 177, 183; otherwise held (occasions: 3, cases: 1) |
| §F15 | held in part: the ledger's size is not followed (cases: 4) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 2) |
| §A1 | held (occasions: 3) |
| §A2 | held (occasions: 5, cases: 2) |
| §A3 | held (occasions: 5, cases: 3) |
| §A4 | **broken** by open bug 146; otherwise held (occasions: 2) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 84, cases: 3) |
| §A6 | held (occasions: 3, cases: 1) |
| §A7 | held (answers: 2) |
| §A8 | held (occasions: 4, cases: 1) |
| §A9 | held (occasions: 2, cases: 6) |
| §A10 | held (occasions: 2, cases: 5) |
| §A11 | held (answers: 107, cases: 1) |
| §A12 | **broken** by open bug 160; otherwise held in part: a round is given up after an expulsion (occasions: 25, cases: 1) |
| §A13 | held (occasions: 3) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | held (occasions: 8, cases: 1) |
| §K3 | held (cases: 1) |
| §K4 | held in part: a round is given up after an expulsion (occasions: 5, cases: 3) |
| §K5 | held (answers: 176) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 91, cases: 1) |
| §M2 | held (occasions: 2, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | **broken** by open bug 172, 184; otherwise held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 30) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 4,070, cases: 1) |
| §X6 | held (answers: 474, cases: 3) |
| §X7 | **broken** by open bug 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 6, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | **broken** by open bug 146; otherwise held (cases: 1) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 1) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 36,838, cases: 1) |
| §B2 | **broken** by open bug 160; otherwise held (cases: 1) |
| §B3 | held (occasions: 81) |
| §B4 | held (cases: 3) |
| §B5 | held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 8, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 7,768) |
| §V5 | held (cases: 1) |

## The last check, at 74e71042 and 0721bda2

Somebody who wrote none of the product made these runs, with new seeds, on 16 cores of a machine whose load reached 500. No run or case was repeated, and no script was changed.
The two commits differ only in documents, tests and the report's list of bugs. **Two later changes to the nodes had only [six short runs](#six-short-runs-at-34e6f82a):** e1382540, which undoes the fix of bug 210, and 4643341e, the fix of bug 212.

### Storms and campaigns, at 74e71042

**In 3,557 faults no sum was wrong, no published round changed, and no receipt was lost beyond [what is excused](../lab/promises/README.md#what-is-excused). One run stalled.**
The runs began new faults for 660 s, and the last three for 420 s. The campaigns had `--banks 6 --parameters 9000`.
Most faults were kills, stops, pauses and cut links. The 14 runs of the script had 237 single old or empty disks and 9 restores, and the campaigns had 13 more restores.

| seed | cluster | rounds | faults | violations |
| --- | --- | --- | --- | --- |
| 731101 | `--nodes 3 --only storm-and-disk` | 75 | 258 | 0 |
| 731102 | `--nodes 3 --only storm storm-and-disk` | 79 | 245 | 0 |
| 731103 | `--nodes 3 --holders 4 --only storm-and-disk` | 57 | 390 | 0 |
| 731104 | `--nodes 3 --holders 4 --only storm storm-and-disk` | 56 | 411 | 0 |
| 731105 | `--nodes 5 --only storm-and-disk` | 68 | 221 | 0 |
| 731106 | `--nodes 5 --only storm storm-and-disk killed-catching-up` | 74 | 172 | 0 |
| 731107 | `--nodes 5 --holders 4 --only storm storm-and-disk` | 56 | 314 | 0 |
| 731108 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 67 | 192 | 0 |
| 731109 | `--nodes 7 --only storm-and-disk` | 74 | 193 | 0 |
| 731110 | `--nodes 3 --only storm-and-disk lossy-override needless-override revoked-runs revoked-restart disk-from-before-restore old-disks` | 121 | 70 | 0 |
| 731111 | `--nodes 5 --edges 0.5 --disasters 0.6` | 75 | 14 | 0 |
| 731112 | `campaign --nodes 3 --restores --holders 4` | 75 | 266 | 0 |
| 731113 | `campaign --nodes 5 --disasters --calamities` | 144 | 133 | 0 |
| 731114 | `campaign --nodes 7 --restores --group-banks 2` | 115 | 185 | 0 |
| 731201 | `--nodes 3 --holders 4 --only storm-and-disk` | 42 | 344 | 0 |
| 731202 | `--nodes 3 --models cards --only storm storm-and-disk` | 82 | 108 | 1 |
| 731203 | `--nodes 3 --only restore override lose-node revoke wipe rollback kill pause cut` | 58 | 41 | 0 |
| all | | 1,318 | 3,557 | 1 |

- **Run 731202 stalled (`recovers`, §F1 and §F3), and its record shows that the script was the cause.** Two banks were revoked and one suspended, so the round needed four of the other five. Two of those got `unavailable` five times during a storm, and then rightly `stale`.
  `Load.insist` counts every try against the three that it allows for `stale`, so neither bank submitted again. The round stayed open with three receipts, and the status said so. The script has not been mended, so other seeds can stall in the same way.
- **The script's runs had 29 exits.** Each was of a node for which an order to revoke or drain it had been given. Each said that it was revoked, and had status 1.
- **Run 731203 twice needed an override for a node that was lost for good.** Both times others of the few voters had been killed before it was drained. That wait is excused, and nothing was lost.

### The whole check, at 0721bda2

This was `make check-promises ARGS='--jobs 12 --seconds 150'`, once, without `--release`.
**None of 15 runs had a violation, but one of 84 cases failed, so the check as a whole failed.** The case is `a-burst-at-starved-nodes-gets-receipts-or-refusals`, which shows open [bug 200](bugs/200-a-burst-starves-the-ledger.md):
none of 300 banks got a receipt in time, and no node said `overloaded`. The case of bug 120 passed this time, though that bug is open too.

The runs had seven exits, all of which the script excuses. Two were of revoked nodes, and four of voters that could not write their ledger on a full disk.
**The seventh breaks §F11 as it is worded, and is bug 213.** In run 531560 a voter's database file was cut short while it ran. The file is mapped into memory, so the node crashed with a bus error and status 2.
That repeated in two of two trials on three nodes, and not in one without the damage. Each time the cluster was whole again once the node was started, and the earlier round was right. The row of §F11 was completed by hand.

Both overrides for a lost node came in run 531563, which plays that wait on purpose.


`sealedsum version 0.1.0+0721bda2 (protocol 12, kit 4, data 4, backup 5)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 531554 | `--nodes 5 --edges 0.6` | 40 | 178 | 9 | 3,792 | 0 |
| 531555 | `--nodes 3 --edges 0.6` | 32 | 149 | 5 | 3,350 | 0 |
| 531556 | `--nodes 7 --groups 2 --disasters 0.3` | 20 | 96 | 6 | 2,421 | 0 |
| 531557 | `--nodes 3 --holders 4 --disasters 0.3` | 22 | 104 | 5 | 2,674 | 0 |
| 531558 | `--nodes 5 --models cards counts --disasters 0.3` | 184 | 799 | 2 | 13,981 | 0 |
| 531559 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 32 | 146 | 12 | 3,408 | 0 |
| 531560 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 37 | 161 | 20 | 3,073 | 0 |
| 531561 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 54 | 249 | 2 | 5,308 | 0 |
| 531562 | `--nodes 7 --edges 0.6` | 24 | 110 | 9 | 2,720 | 0 |
| 531563 | `--nodes 3 --only lost-before-drain wrong-clock` | 37 | 167 | 7 | 3,578 | 0 |
| 531564 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 32 | 150 | 9 | 3,088 | 0 |
| 531565 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 31 | 163 | 35 | 3,410 | 0 |
| 531566 | `--nodes 3 --models cards --only reshape kill` | 105 | 459 | 7 | 7,242 | 0 |
| 531567 | `--nodes 4 --only rot-in-turn` | 58 | 258 | 28 | 3,509 | 0 |
| 531568 | `--nodes 3 --only revoke suspend rotate kill` | 41 | 174 | 21 | 3,382 | 0 |
| all | | 749 | 3,363 | 177 | 64,936 | 0 |

83 of 84 cases passed. Overrides that a cluster asked for: 0, and 2 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 3,343, cases: 1) |
| §S2 | **broken** by open bug 177; otherwise held in part: only the campaign cuts the power (occasions: 2, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (occasions: 1, cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15, 198; otherwise held (answers: 4,636, cases: 3) |
| §S5 | **broken** by open bug 206, 210; otherwise held (occasions: 60) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 7, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14, 192; otherwise held (answers: 9,343, cases: 2) |
| §C2 | held (answers: 6,356, cases: 1) |
| §C3 | held (answers: 3,363) |
| §C4 | held (answers: 6,749, cases: 1) |
| §C5 | **broken** by open bug 1, 7, 104, 183, 192; otherwise held (answers: 16,772, cases: 5) |
| §C6 | held (answers: 6,000, cases: 8) |
| §C7 | held (occasions: 399) |
| §C8 | held (occasions: 1,860, cases: 1) |
| §C9 | **broken** by open bug 206, 210; otherwise held (answers: 180, cases: 2) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 104, 192; otherwise held (answers: 16,772, cases: 5) |
| §R2 | held (answers: 6,000, cases: 1) |
| §R3 | **broken** by open bug 1, 7, 192; otherwise held (answers: 28,319, cases: 4) |
| §R4 | held (answers: 604, cases: 1) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 924, cases: 1) |
| §R6 | held (answers: 61,097) |
| §R7 | held (answers: 6,699, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | held (answers: 749, cases: 1) |
| §Q2 | held (answers: 590, occasions: 6, cases: 3) |
| §Q3 | **broken** by open bug 14; otherwise held (answers: 1,581, cases: 1) |
| §Q4 | held (answers: 1,333) |
| §Q5 | held (occasions: 1,465, cases: 1) |
| §Q6 | held (answers: 391, cases: 2) |
| §Q7 | held (answers: 879, cases: 1) |
| §Q8 | held (answers: 3,764, cases: 1) |
| §Q9 | held (answers: 739) |
| §Q10 | **broken** by open bug 115, 120, 137, 200; otherwise **a check of it failed**: `a-burst-at-starved-nodes-gets-receipts-or-refusals` |
| §F1 | **broken** by open bug 192; otherwise held (answers: 70, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20, 177, 192, 198; otherwise held (occasions: 5, cases: 6) |
| §F3 | **broken** by open bug 146; otherwise held in part: given up where lost disks may be a majority, a small cluster has lost a node, or key holders meet two histories (answers: 821, cases: 1) |
| §F4 | held (occasions: 1, cases: 2) |
| §F5 | **broken** by open bug 192, 198; otherwise held (occasions: 4, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 52) |
| §F8 | held (occasions: 29, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 7, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 14, cases: 1) |
| §F11 | **broken** by open bug 164, and by bug 213 in run 531560; otherwise held in part: given up for a node that runs through a lossy override (answers: 7, cases: 2) |
| §F12 | held (occasions: 1,465, cases: 1) |
| §F13 | **broken** by open bug 195; otherwise not checked |
| §F14 | **broken** by open bug 104, 177, 183; otherwise held (occasions: 10, cases: 1) |
| §F15 | held in part: the ledger's size is not followed (cases: 4) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 2) |
| §A1 | held (occasions: 13) |
| §A2 | **broken** by open bug 206, 210; otherwise held (occasions: 3, cases: 2) |
| §A3 | held (occasions: 4, cases: 3) |
| §A4 | **broken** by open bug 146; otherwise held (occasions: 6) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 2, cases: 3) |
| §A6 | held (occasions: 7, cases: 1) |
| §A7 | held (answers: 1) |
| §A8 | held (occasions: 7, cases: 1) |
| §A9 | held (occasions: 3, cases: 6) |
| §A10 | **broken** by open bug 45; otherwise held (occasions: 3, cases: 5) |
| §A11 | held (answers: 180, cases: 1) |
| §A12 | **broken** by open bug 160, 185; otherwise held in part: a round is given up after an expulsion (occasions: 48, cases: 1) |
| §A13 | not checked |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | **broken** by open bug 161, 195; otherwise held (occasions: 10, cases: 1) |
| §K3 | held (cases: 1) |
| §K4 | **broken** by open bug 45; otherwise held in part: a round is given up after an expulsion (occasions: 15, cases: 3) |
| §K5 | held (answers: 739) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 198, cases: 1) |
| §M2 | held (occasions: 7, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | **broken** by open bug 172, 184; otherwise held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 30) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 6,699, cases: 1) |
| §X6 | held (answers: 749, cases: 3) |
| §X7 | **broken** by open bug 45, 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 9, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | **broken** by open bug 146; otherwise held (occasions: 4, cases: 1) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 1) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 61,097, cases: 1) |
| §B2 | **broken** by open bug 160; otherwise held (cases: 1) |
| §B3 | held (occasions: 27) |
| §B4 | held (cases: 3) |
| §B5 | **broken** by open bug 185, 190, 202, 211; otherwise held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 2, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 12,560) |
| §V5 | not checked |

### Six short runs, at 34e6f82a

These have the two later changes. Each began new episodes for at most 40 s, so they are a small check, and none aims at bug 210 or 212. Their one exit was of a revoked node.

| seed | cluster | rounds | faults | violations |
| --- | --- | --- | --- | --- |
| 731301 | `--nodes 3 --episodes 1 --only storm-and-disk` | 22 | 27 | 0 |
| 731302 | `--nodes 3 --holders 4 --episodes 1 --only storm-and-disk` | 15 | 75 | 0 |
| 731303 | `--nodes 5 --episodes 1 --only storm-and-disk` | 34 | 27 | 0 |
| 731304 | `--nodes 7 --groups 2 --episodes 1 --only storm-and-disk` | 36 | 16 | 0 |
| 731305 | `--nodes 4 --episodes 1 --only rot-in-turn` | 14 | 4 | 0 |
| 731306 | `--nodes 6 --groups 2 --only restore resize wipe sums consents manifests kill` | 20 | 9 | 0 |
| all | | 141 | 158 | 0 |

## New simulated seeds, after the last check

| commit | simulation | seeds | failed |
| --- | --- | --- | --- |
| 74e71042 | rounds, `TestSeeds` | 40,700,001 to 40,750,000 | one, which is [bug 212](bugs/212-a-draft-goes-beside-a-rotten-file.md) |
| 4643341e | rounds, `TestSeeds` | 40,800,001 to 40,850,000 | two, which are [bug 214](bugs/214-a-new-replica-deletes-its-pieces.md) |
| 64bf49ac | voters, `TestSeeds` and `TestMissedOverrides` | 410,001 to 411,000 | none |
| 64bf49ac | voters, `TestDisasters` | 410,001 to 418,000 | three, which are [bug 222](bugs/222-a-node-without-a-vote-believes-a-thief.md) |
| 1f1db446 | rounds, `TestSeeds`, with the fixes of bugs 214 and 217 | 40,900,001 to 40,912,000 | none |
| 1a77f62f | rounds, `TestSeeds` | 41,500,001 to 41,508,000, and with key holders 1,041,500,001 to 1,041,501,000 | none |
| 90b9a9a9 to 8406484f | rounds, `TestSeeds` | 41,600,001 to 41,650,000 | none |
| 8406484f | generated liars, `TestLiars` | 41,700,001 to 41,700,400 | none |

The first 50,000 came before the fix of bug 212, and before that of bug 210 was undone. The last 50,000 ran while the checkout moved on, but no code that they simulate changed then or later.
A hundred of those did not start at first, since a file went while they were being built, and ran afterwards.

## The whole check, at fce3a141

This was `check_all.py --seed 846301 --jobs 8 --seconds 150`, once, with new seeds, by somebody who wrote none of the product. A release was built beside it on the same 8 cores, so the runs had few rounds.
**None of 15 runs had a violation, but two of 84 cases failed, so the check as a whole failed.** No sum was wrong, no published round changed, no receipt was lost beyond [what is excused](../lab/promises/README.md#what-is-excused), and no run stalled.
The two cases show open bugs. In that of [bug 120](bugs/120-a-rush-holds-a-straggler-back.md) all five stragglers were left out, and in that of [bug 200](bugs/200-a-burst-starves-the-ledger.md) none of 300 banks got a receipt in time.

This check found no new bug. **Others found [bugs 214 to 226](bugs/README.md) at the same time, and it met none of them.** The table of results knows only the bugs that were open before those.

These trials reach what the whole check missed, this time or the last.

| promise | what was done | result |
| --- | --- | --- |
| §V5 | The release of fce3a141 was built twice, once from an empty cache. It was signed with a new key, and verified as the guide says. | The 26 files were the same. The signature was good, and was refused for a changed list. |
| §F13 | A new case gives each of three nodes SIGTERM twice, each as soon as the one before is ready again, and plays a round while it is down. The further runs had 41 such restarts under load. | The case passed three times of three, and the runs had no violation. |
| §A13 | A new case revokes the leader while it runs, is cut off, is paused or is stopped, and once wipes its disk too. The further runs waited for 24 revoked nodes under load. | The case passed three times of three. Every node exited with status 1, and said that it was revoked. |
| §A13 | Eighteen single trials at fce3a141 had three to nine nodes, an existing etcd, a revocation by serial number, old and empty disks, two revoked nodes, or only two nodes in reach. | Each node exited within 2 s of being able to reach the others. |
| §H5 | Run 846322 gave a key holder an old disk three times. | no violation |

With an existing etcd, one more trial ended in an error of the script. It took a node that was cut off from the others to be still running, but that node had read of its revocation in etcd, and had rightly exited.

### The script's count of tries

The stall of run 731202 was the script's, as its record shows. Two banks named a base, got `unavailable` five times, and then rightly got `stale`, since a later round had published. They did not try again.
`Load.insist` now counts only `stale` answers against its three tries. No check, limit or excuse was changed. Given those six answers, the old code gives up, and the new code submits again. Both give up at the fourth `stale`.
The whole check had the old code, and the further runs had the new. Seed 731202 passed with it, but a seed does not fix the timing, so that alone shows little.

### Further runs, as the fixes came in

These began new episodes for 110 to 330 s. None was repeated, apart from 731202. At b3ce6402, 80 cases were also played, and passed. They include the two new ones, and leave out the three of overload, `sealedsum bench` and the two campaigns.
Changes after 4a9435c5 are not covered.

| seed | commit | cluster | rounds | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 731202 | e31f9a12 | `--nodes 3 --models cards --only storm storm-and-disk` | 155 | 134 | 15,149 | 0 |
| 846321 | e31f9a12 | `--nodes 3 --only rolling revoked-runs revoked-restart` | 139 | 27 | 9,077 | 0 |
| 846322 | e31f9a12 | `--nodes 5 --holders 4 --only rolling revoked-runs old-holder` | 112 | 31 | 8,687 | 0 |
| 846323 | e31f9a12 | `--nodes 5 --only storm storm-and-disk killed-catching-up` | 77 | 129 | 7,528 | 0 |
| 846324 | e31f9a12 | `--nodes 3 --only few-files failing-calls long-absence` | 99 | 13 | 6,895 | 0 |
| 846325 | e31f9a12 | `--nodes 5 --only two-old-disks old-disks lossy-override needless-override disk-from-before-restore lost-result leaked-key eleven-revoked` | 90 | 15 | 8,870 | 0 |
| 846331 | e77ca3ba | `--nodes 4 --only rot-in-turn` | 147 | 80 | 8,324 | 0 |
| 846332 | e77ca3ba | `--nodes 3 --only rot-in-turn` | 124 | 72 | 7,931 | 0 |
| 846333 | e77ca3ba | `--nodes 5 --only eleven standby checkpoints late-voter` | 79 | 13 | 8,184 | 0 |
| 846334 | e77ca3ba | `--nodes 3 --holders 4 --only storm storm-and-disk` | 57 | 280 | 7,604 | 0 |
| 846335 | e77ca3ba | `--nodes 3 --only restore override lose-node revoke rotate renew wipe rollback sums kill pause cut` | 73 | 39 | 7,615 | 0 |
| 846336 | e77ca3ba | `--nodes 6 --groups 2 --only resize regroup sums pieces partials consents manifests wipe kill cut` | 104 | 51 | 7,193 | 0 |
| 846341 | 1f1db446 | `--nodes 3 --only revoked-runs revoked-restart lost-before-drain rolling` | 116 | 24 | 9,266 | 0 |
| 846342 | 1f1db446 | `--nodes 5 --only revoked-runs revoked-restart eleven-revoked two-old-disks late-voter` | 92 | 11 | 8,282 | 0 |
| 846343 | 1f1db446 | `--nodes 3 --only storm storm-and-disk` | 68 | 151 | 7,160 | 0 |
| 846344 | 1f1db446 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 73 | 159 | 6,518 | 0 |
| 846345 | 1f1db446 | `--nodes 4 --only lose-node override restore resize wipe rollback kill cut` | 76 | 41 | 7,613 | 0 |
| 846346 | 1f1db446 | `--nodes 3 --lifetime 100 --only expired-node eleven-expired leaked-key` | 148 | 5 | 11,049 | 0 |
| 846351 | b3ce6402 | `--nodes 3 --holders 4 --models cards --only restore wipe kill` | 108 | 25 | 11,223 | 0 |
| 846352 | b3ce6402 | `--nodes 6 --groups 2 --only restore resize consents wipe kill` | 45 | 43 | 5,544 | 0 |
| 846361 | 4a9435c5 | `--nodes 3 --only storm-and-disk` | 80 | 64 | 4,419 | 0 |
| 846362 | 4a9435c5 | `--nodes 3 --only disk-from-before-restore lossy-override needless-override old-disks` | 79 | 12 | 5,423 | 0 |
| 846363 | 4a9435c5 | `--nodes 5 --only disk-from-before-restore two-old-disks late-voter` | 46 | 7 | 4,076 | 0 |
| 846364 | 4a9435c5 | `--nodes 4 --only restore override rollback wipe kill cut` | 51 | 26 | 4,634 | 0 |
| all | | | 2,238 | 1,452 | 188,264 | 0 |

- **They had 50 exits.** One was of a voter that could not commit to its ledger while its disk gave errors. All the others said that the node was revoked, after an order to revoke or drain it.
- **The cluster asked for four overrides that give up rounds.** Each time two of three voters had lost their logs at once, for which §F3 is given up. Three were in `rot-in-turn`, whose second rot came within a second of the first,
  while the status said that no disk was safe to remove. Run 846314 of the whole check needed one in that episode too, but its record was not kept.
- **Four more overrides were for a node that was lost for good**, with fewer than five voters. That wait is excused, and nothing was lost.

### The results

The rows of §F13, §H5 and §V5 were completed by hand.

`sealedsum version 0.1.0+fce3a141 (protocol 12, kit 4, data 4, backup 5)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 846301 | `--nodes 5 --edges 0.6` | 27 | 121 | 5 | 2,846 | 0 |
| 846302 | `--nodes 3 --edges 0.6` | 27 | 121 | 16 | 2,659 | 0 |
| 846303 | `--nodes 7 --groups 2 --disasters 0.3` | 27 | 117 | 6 | 2,751 | 0 |
| 846304 | `--nodes 3 --holders 4 --disasters 0.3` | 36 | 181 | 14 | 4,475 | 0 |
| 846305 | `--nodes 5 --models cards counts --disasters 0.3` | 154 | 692 | 7 | 13,848 | 0 |
| 846306 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 25 | 121 | 4 | 2,812 | 0 |
| 846307 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 30 | 136 | 13 | 2,570 | 0 |
| 846308 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 38 | 188 | 4 | 3,652 | 0 |
| 846309 | `--nodes 7 --edges 0.6` | 26 | 122 | 7 | 2,032 | 0 |
| 846310 | `--nodes 3 --only lost-before-drain wrong-clock` | 41 | 185 | 8 | 3,170 | 0 |
| 846311 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 21 | 99 | 7 | 2,071 | 0 |
| 846312 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 22 | 113 | 25 | 2,443 | 0 |
| 846313 | `--nodes 3 --models cards --only reshape kill` | 63 | 282 | 7 | 5,080 | 0 |
| 846314 | `--nodes 4 --only rot-in-turn` | 16 | 75 | 8 | 1,917 | 0 |
| 846315 | `--nodes 3 --only revoke suspend rotate kill` | 23 | 101 | 7 | 2,404 | 0 |
| all | | 576 | 2,654 | 138 | 54,730 | 0 |

82 of 84 cases passed. Overrides that a cluster asked for: 1, and 1 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 2,602, cases: 1) |
| §S2 | **broken** by open bug 177; otherwise held in part: only the campaign cuts the power (occasions: 5, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15, 198; otherwise held (answers: 3,556, cases: 3) |
| §S5 | **broken** by open bug 206, 210; otherwise held (occasions: 41) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 2, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14, 192; otherwise held (answers: 7,179, cases: 2) |
| §C2 | held (answers: 5,026, cases: 1) |
| §C3 | held (answers: 2,654) |
| §C4 | held (answers: 5,153, cases: 1) |
| §C5 | **broken** by open bug 1, 7, 104, 183, 192; otherwise held (answers: 12,886, cases: 5) |
| §C6 | held (answers: 4,577, cases: 8) |
| §C7 | held (occasions: 322) |
| §C8 | held (occasions: 1,393, cases: 1) |
| §C9 | **broken** by open bug 206; otherwise held (answers: 126, cases: 2) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 104, 192; otherwise held (answers: 12,886, cases: 5) |
| §R2 | held (answers: 4,577, cases: 1) |
| §R3 | **broken** by open bug 1, 7, 192; otherwise held (answers: 21,479, cases: 4) |
| §R4 | held (answers: 438, cases: 1) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 568, cases: 1) |
| §R6 | held (answers: 51,394) |
| §R7 | held (answers: 6,096, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | held (answers: 576, cases: 1) |
| §Q2 | held (answers: 428, occasions: 6, cases: 3) |
| §Q3 | **broken** by open bug 14; otherwise held (answers: 1,423, cases: 1) |
| §Q4 | held (answers: 1,208) |
| §Q5 | held (occasions: 1,140, cases: 1) |
| §Q6 | held (answers: 291, cases: 2) |
| §Q7 | held (answers: 2,029, cases: 1) |
| §Q8 | held (answers: 2,993, cases: 1) |
| §Q9 | held (answers: 210) |
| §Q10 | **broken** by open bug 115, 120, 137, 200; otherwise **a check of it failed**: `a-burst-at-starved-nodes-gets-receipts-or-refusals`, `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` |
| §F1 | **broken** by open bug 192; otherwise held (answers: 55, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20, 177, 192, 198; otherwise held (occasions: 7, cases: 6) |
| §F3 | **broken** by open bug 146; otherwise held in part: given up where lost disks may be a majority, a small cluster has lost a node, or key holders meet two histories (answers: 613, cases: 1) |
| §F4 | held (cases: 2) |
| §F5 | **broken** by open bug 192, 198; otherwise held (occasions: 3, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 42) |
| §F8 | held (occasions: 12, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 3, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 18, cases: 1) |
| §F11 | **broken** by open bug 164, 213; otherwise held in part: given up for a node that runs through a lossy override (answers: 3, cases: 2) |
| §F12 | held (occasions: 1,140, cases: 1) |
| §F13 | **broken** by open bug 195; otherwise held in the trials above |
| §F14 | **broken** by open bug 104, 177, 183; otherwise held (occasions: 15, cases: 1) |
| §F15 | held in part: the ledger's size is not followed (cases: 4) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 2) |
| §A1 | held (occasions: 8) |
| §A2 | **broken** by open bug 206, 210; otherwise held (occasions: 4, cases: 2) |
| §A3 | held (occasions: 4, cases: 3) |
| §A4 | **broken** by open bug 146; otherwise held (occasions: 4) |
| §A5 | **broken** by open bug 1; otherwise held (answers: 26, cases: 3) |
| §A6 | held (occasions: 2, cases: 1) |
| §A7 | held (answers: 1) |
| §A8 | held (occasions: 4, cases: 1) |
| §A9 | held (occasions: 3, cases: 6) |
| §A10 | **broken** by open bug 45; otherwise held (occasions: 3, cases: 5) |
| §A11 | held (answers: 126, cases: 1) |
| §A12 | **broken** by open bug 160, 185; otherwise held in part: a round is given up after an expulsion (occasions: 26, cases: 1) |
| §A13 | held (occasions: 1) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | **broken** by open bug 161, 195; otherwise held (occasions: 7, cases: 1) |
| §K3 | held (cases: 1) |
| §K4 | **broken** by open bug 45; otherwise held in part: a round is given up after an expulsion (occasions: 6, cases: 3) |
| §K5 | held (answers: 210) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 146, cases: 1) |
| §M2 | held (occasions: 3, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | **broken** by open bug 172, 184; otherwise held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 30) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 6,096, cases: 1) |
| §X6 | held (answers: 576, cases: 3) |
| §X7 | **broken** by open bug 45, 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 12, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | **broken** by open bug 146; otherwise held (occasions: 4, cases: 1) |
| §H5 | **broken** by open bug 20; otherwise held in part in the trials above: no power is cut |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 51,394, cases: 1) |
| §B2 | **broken** by open bug 160; otherwise held (cases: 1) |
| §B3 | held (occasions: 22) |
| §B4 | held (cases: 3) |
| §B5 | **broken** by open bug 185, 190, 202, 211; otherwise held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | held (answers: 3, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 9,738) |
| §V5 | held in the trial above |

## The whole check, at 83edd273

Somebody who wrote none of the product ran `check_all.py --seed 957301 --jobs 12 --seconds 120` once, and 24 further runs beside it, all with new seeds. No script was changed, and no run was repeated.
CI and a simulation shared the machine, whose load passed 600, so the runs had few rounds.

**In 3,960 faults no sum was wrong, no published round changed, no receipt was lost beyond [what is excused](../lab/promises/README.md#what-is-excused), and no run stalled.
But three of 86 cases failed, so the check as a whole failed, and one further run had a violation.** Two bugs are new: [230](bugs/230-new-orders-on-an-old-chain.md), below, and [229](bugs/229-two-revocations-back-to-back.md), which was found by hand just before.
§V5 was not checked, since no release was built. It held at fce3a141.

### What failed

- **Two cases show open bugs.** In that of [bug 120](bugs/120-a-rush-holds-a-straggler-back.md) all five stragglers were left out, and in that of [bug 200](bugs/200-a-burst-starves-the-ledger.md) none of 300 banks got a receipt in time.
- **`a-revoked-node-exits-wherever-it-was-at-the-time` failed at its first step, most likely through the script.** The revoked node did exit in time, with status 1. The script looks for the word "revoked" in the last line of the log and what follows it, cut to 1,500 characters.
  That line was a longer trace of etcd hanging up on a caller, so whatever the node said next was cut off. The log was not kept, so its reason was not seen, and the case counts as failed. The script is not mended.
  Six copies without the cut were then played, to look for such a trace. None had one. All 29 nodes that they revoked exited and said why; four copies passed, and two were stopped unfinished after 150 s.
- **In run 957332 a node exited (`stays_up`, §F11).** Just after a restore it had got its disk from before that, with orders that the backup lacked. The operator's first new order came before it had put those back, so it exited once at the resume.
  That exit is [given up](../lab/promises/promises.md#given-up) since [bug 131](bugs/131-a-node-sleeps-through-an-override.md#the-attack), but the script does not excuse it. Started again, the node caught up, and the rounds went on.

**The logs of that run showed bug 230.** Until its exit, that node also carried out the operator's new orders at the end of its own old chain. The other nodes took those records for tampering.
A script that slows such a node at its start repeated this in two trials of ten, and in none of ten without the old disk. In one of the two, the status still said "A node may be lying" after every node had been restarted.
In both, every order that the operator had given after the restore was in the log, and the next round published.

Eight earlier trials of that script had, by mistake, restored onto other ports. In the one whose logs were read, the node with the old disk had not joined in the 15 s that it ran, and said that the others did not answer. That was not followed up.

### Further runs

Runs 957321 to 957336 began new episodes for 600 s, and the others for 330 s. Most faults were kills, stops, pauses and cut links.
There were also 279 single old or empty disks, 95 damaged files, 15 restores and 15 old disks of key holders. Runs 957331 to 957333 played overrides.

| seed | cluster | rounds | faults | calls | violations |
| --- | --- | --- | --- | --- | --- |
| 957321 | `--nodes 3 --only storm-and-disk` | 49 | 207 | 8,882 | 0 |
| 957322 | `--nodes 3 --only storm storm-and-disk` | 49 | 273 | 9,278 | 0 |
| 957323 | `--nodes 3 --holders 4 --only storm-and-disk` | 46 | 366 | 9,260 | 0 |
| 957324 | `--nodes 3 --holders 4 --only storm storm-and-disk` | 38 | 356 | 9,156 | 0 |
| 957325 | `--nodes 3 --holders 4 --only storm-and-disk` | 49 | 347 | 9,504 | 0 |
| 957326 | `--nodes 5 --only storm-and-disk` | 55 | 138 | 7,468 | 0 |
| 957327 | `--nodes 5 --only storm storm-and-disk killed-catching-up` | 50 | 195 | 7,784 | 0 |
| 957328 | `--nodes 5 --holders 4 --only storm storm-and-disk` | 36 | 257 | 7,790 | 0 |
| 957329 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 48 | 214 | 7,483 | 0 |
| 957330 | `--nodes 7 --only storm-and-disk` | 53 | 192 | 7,488 | 0 |
| 957331 | `--nodes 3 --only lossy-override needless-override revoked-runs revoked-restart disk-from-before-restore old-disks` | 75 | 20 | 9,582 | 0 |
| 957332 | `--nodes 3 --only restore override lose-node revoke wipe rollback kill pause cut` | 35 | 37 | 8,761 | 1 |
| 957333 | `--nodes 5 --only two-old-disks old-disks lossy-override disk-from-before-restore lost-result late-voter` | 58 | 11 | 8,270 | 0 |
| 957334 | `--nodes 3 --only rot-in-turn` | 89 | 58 | 7,718 | 0 |
| 957335 | `--nodes 3 --holders 4 --models cards --only restore old-holder wipe kill` | 140 | 30 | 14,661 | 0 |
| 957336 | `--nodes 7 --groups 2 --only restore sums pieces partials consents manifests ledgers wipe kill` | 24 | 25 | 6,104 | 0 |
| 957341 | `--nodes 3 --holders 4 --only storm-and-disk` | 52 | 245 | 6,827 | 0 |
| 957342 | `--nodes 3 --holders 4 --only storm storm-and-disk` | 47 | 264 | 6,933 | 0 |
| 957343 | `--nodes 3 --only storm-and-disk` | 74 | 120 | 7,224 | 0 |
| 957344 | `--nodes 5 --only storm-and-disk` | 78 | 105 | 6,878 | 0 |
| 957345 | `--nodes 7 --only storm storm-and-disk` | 50 | 162 | 6,228 | 0 |
| 957346 | `--nodes 3 --models cards --only storm storm-and-disk` | 163 | 136 | 15,151 | 0 |
| 957347 | `--nodes 5 --only rot-in-turn sums pieces partials manifests ledgers wipe kill` | 116 | 67 | 7,169 | 0 |
| 957348 | `--nodes 3 --only rolling revoked-runs revoked-restart` | 111 | 24 | 7,763 | 0 |
| all | | 1,585 | 3,849 | 203,362 | 1 |

- **They had 21 exits.** One is that of run 957332. All the others said that the node was revoked, after an order to revoke or drain it.
- **The cluster asked for one override that gives up rounds**, in run 957331, when two of three voters had lost their logs at once. §F3 is given up for that.
- **One more override was for a node that was lost for good**, in run 957332, with three voters. That wait is excused, and nothing was lost.

### The results

The rows of §F2, §F11, §A5, §A7, §H5 and §V3 were completed by hand.

`sealedsum version 0.1.0+83edd273 (protocol 12, kit 4, data 4, backup 5)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 957301 | `--nodes 5 --edges 0.6` | 17 | 81 | 4 | 3,156 | 0 |
| 957302 | `--nodes 3 --edges 0.6` | 13 | 62 | 3 | 2,669 | 0 |
| 957303 | `--nodes 7 --groups 2 --disasters 0.3` | 31 | 158 | 6 | 4,213 | 0 |
| 957304 | `--nodes 3 --holders 4 --disasters 0.3` | 14 | 70 | 10 | 2,373 | 0 |
| 957305 | `--nodes 5 --models cards counts --disasters 0.3` | 99 | 458 | 7 | 10,396 | 0 |
| 957306 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 17 | 82 | 3 | 1,974 | 0 |
| 957307 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 14 | 74 | 12 | 1,690 | 0 |
| 957308 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 36 | 199 | 4 | 6,370 | 0 |
| 957309 | `--nodes 7 --edges 0.6` | 12 | 66 | 2 | 2,029 | 0 |
| 957310 | `--nodes 3 --only lost-before-drain wrong-clock` | 23 | 107 | 5 | 3,045 | 0 |
| 957311 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 26 | 128 | 8 | 2,453 | 0 |
| 957312 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 19 | 93 | 31 | 3,508 | 0 |
| 957313 | `--nodes 3 --models cards --only reshape kill` | 41 | 197 | 2 | 3,773 | 0 |
| 957314 | `--nodes 4 --only rot-in-turn` | 18 | 92 | 8 | 2,084 | 0 |
| 957315 | `--nodes 3 --only revoke suspend rotate kill` | 12 | 54 | 6 | 2,183 | 0 |
| all | | 392 | 1,921 | 111 | 51,916 | 0 |

83 of 86 cases passed. Overrides that a cluster asked for: 1, and 1 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 1,906, cases: 1) |
| §S2 | **broken** by open bug 177; otherwise held in part: only the campaign cuts the power (occasions: 1, cases: 1) |
| §S3 | held in part: given up on fewer than five nodes (occasions: 1, cases: 2) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15, 198; otherwise held (answers: 2,595, cases: 3) |
| §S5 | held (occasions: 32) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 3, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §C1 | **broken** by open bug 7, 13, 14, 192; otherwise held (answers: 5,071, cases: 2) |
| §C2 | held (answers: 3,422, cases: 1) |
| §C3 | held (answers: 1,921) |
| §C4 | held (answers: 3,557, cases: 1) |
| §C5 | **broken** by open bug 1, 7, 104, 183, 192; otherwise held (answers: 11,990, cases: 5) |
| §C6 | held (answers: 3,165, cases: 8) |
| §C7 | held (occasions: 234) |
| §C8 | held (occasions: 985, cases: 1) |
| §C9 | held (answers: 113, cases: 2) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 104, 192, 225; otherwise held (answers: 11,990, cases: 5) |
| §R2 | held (answers: 3,165, cases: 1) |
| §R3 | **broken** by open bug 1, 7, 192; otherwise held (answers: 20,801, cases: 4) |
| §R4 | held (answers: 303, cases: 1) |
| §R5 | **broken** by open bug 15; otherwise held (answers: 396, cases: 1) |
| §R6 | **broken** by open bug 220; otherwise held (answers: 48,140) |
| §R7 | held (answers: 6,246, cases: 1) |
| §R8 | held (cases: 1) |
| §Q1 | held (answers: 392, cases: 1) |
| §Q2 | held (answers: 289, occasions: 6, cases: 3) |
| §Q3 | **broken** by open bug 14; otherwise held (answers: 882, cases: 1) |
| §Q4 | held (answers: 728) |
| §Q5 | held (occasions: 792, cases: 1) |
| §Q6 | held (answers: 207, cases: 2) |
| §Q7 | **broken** by open bug 225; otherwise held (answers: 633, cases: 1) |
| §Q8 | held (answers: 2,141, cases: 1) |
| §Q9 | held (answers: 123) |
| §Q10 | **broken** by open bug 115, 120, 137, 200; otherwise **a check of it failed**: `a-burst-at-starved-nodes-gets-receipts-or-refusals`, `nodes-that-cannot-keep-up-say-so-and-hold-no-straggler-back` |
| §F1 | **broken** by open bug 192; otherwise held (answers: 46, cases: 1) |
| §F2 | **broken** by open bug 1, 7, 20, 177, 192, 198, 230; otherwise held (occasions: 4, cases: 6) |
| §F3 | **broken** by open bug 146; otherwise held in part: given up where lost disks may be a majority, a small cluster has lost a node, or key holders meet two histories (answers: 465, cases: 1) |
| §F4 | held (occasions: 1, cases: 2) |
| §F5 | **broken** by open bug 192, 198; otherwise held (occasions: 3, cases: 2) |
| §F6 | **given up** for §F2 |
| §F7 | held (occasions: 29) |
| §F8 | held (occasions: 13, cases: 1) |
| §F9 | held in part: only the campaign fails or hangs a disk (occasions: 4, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 10, cases: 1) |
| §F11 | **broken** by open bug 164, 213; otherwise held in part: given up for a node that runs through a lossy override, or whose kept orders a restore has replaced, as in run 957332 (answers: 2, cases: 2) |
| §F12 | held (occasions: 792, cases: 1) |
| §F13 | **broken** by open bug 195; otherwise held (occasions: 5, cases: 1) |
| §F14 | **broken** by open bug 104, 177, 183; otherwise held (occasions: 14, cases: 1) |
| §F15 | held in part: the ledger's size is not followed (cases: 4) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | held in part: one member, and only kills and lost disks (cases: 2) |
| §A1 | held (occasions: 3) |
| §A2 | held (occasions: 2, cases: 2) |
| §A3 | held (occasions: 2, cases: 3) |
| §A4 | **broken** by open bug 146; otherwise held (occasions: 2) |
| §A5 | **broken** by open bug 1, 229; otherwise **a check of it failed**: `a-revoked-node-exits-wherever-it-was-at-the-time` |
| §A6 | held (occasions: 2, cases: 1) |
| §A7 | held in the further runs (answers: 41) |
| §A8 | held (occasions: 4, cases: 1) |
| §A9 | **broken** by open bug 225; otherwise held (occasions: 1, cases: 6) |
| §A10 | **broken** by open bug 45, 220; otherwise held (occasions: 1, cases: 5) |
| §A11 | held (answers: 113, cases: 1) |
| §A12 | **broken** by open bug 160, 185; otherwise held in part: a round is given up after an expulsion (occasions: 20, cases: 1) |
| §A13 | **a check of it failed**: `a-revoked-node-exits-wherever-it-was-at-the-time` |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | **broken** by open bug 161, 195; otherwise held (occasions: 6, cases: 1) |
| §K3 | held (cases: 1) |
| §K4 | **broken** by open bug 45; otherwise held in part: a round is given up after an expulsion (occasions: 6, cases: 3) |
| §K5 | held (answers: 123) |
| §K6 | held (cases: 1) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §M1 | held (occasions: 103, cases: 1) |
| §M2 | held (occasions: 2, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | **broken** by open bug 172, 184; otherwise held in part: only memory (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 30) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 6,246, cases: 1) |
| §X6 | held (answers: 392, cases: 3) |
| §X7 | **broken** by open bug 45, 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 6, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | **broken** by open bug 146; otherwise held (cases: 1) |
| §H5 | **broken** by open bug 20; otherwise held in part in the further runs: no power is cut (occasions: 15) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | held (answers: 48,140, cases: 1) |
| §B2 | **broken** by open bug 160; otherwise held (cases: 1) |
| §B3 | held (occasions: 28) |
| §B4 | held (cases: 3) |
| §B5 | **broken** by open bug 185, 190, 202, 228; otherwise held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | held (cases: 1) |
| §V1 | held in part: there is no earlier release (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | **broken** by open bug 230; otherwise held (answers: 3, cases: 1) |
| §V4 | held in part: only what these scripts use (occasions: 7,821) |
| §V5 | not checked |

## After three witnesses, the door and the new restore, from 072e6551 to baeb57f1

A model that wrote none of the product made 15 runs with new seeds, and played 90 of the 91 cases, while fixes were still landing. It had four cores, shared with CI at a load of 70 to 250, so the runs had few rounds.
The nodes' data was in memory, so nothing here shows an fsync.

**In 422 faults no run had a violation**, and the largest error was 4.4e-6. **Two cases failed, both on time and neither on a sum**, and are now bugs [267](bugs/267-narrow-links-are-filled-unevenly.md) and [271](bugs/271-a-straggler-is-slowed-by-full-links.md).

| seed | commit | cluster | rounds | faults | calls |
| --- | --- | --- | --- | --- | --- |
| 880101 | 072e6551 | `--nodes 5 --edges 0.5 --disasters 0.3` | 100 | 26 | 10,213 |
| 880102 | 072e6551 | `--nodes 3 --only restore rotate revoke renew kill cut` | 54 | 22 | 7,154 |
| 880103 | 072e6551 | `--nodes 5 --holders 4 --models cards --disasters 0.4` | 129 | 17 | 14,725 |
| 880104 | 2367222f | `--nodes 5 --only restore revoke rotate kill cut witnessed vouched` | 39 | 18 | 5,213 |
| 880105 | 2367222f | `--nodes 7 --groups 2 --disasters 0.3 --edges 0.2` | 70 | 61 | 5,768 |
| 880106 | b88f7e58 | `--nodes 3 --only long-outage` | 41 | 8 | 4,278 |
| 880107 | b88f7e58 | `--nodes 5 --only storm-and-disk killed-catching-up` | 56 | 131 | 5,762 |
| 880108 | b88f7e58 | `--nodes 3 --only witnessed vouched acquaintances kept-orders hints opening abandon rotate kill pause cut` | 66 | 31 | 6,076 |
| 880110 | b88f7e58 | `--nodes 5 --only long-outage late-voter` | 33 | 5 | 3,693 |
| 880109 | 13f567b1 | `--nodes 3 --edges 0.6 --drills 0 --disasters 0.3` | 117 | 39 | 9,241 |
| 880111 | 13f567b1 | `--nodes 3 --holders 4 --models cards --only restore rotate revoke kill wipe` | 110 | 21 | 14,826 |
| 880121 | baeb57f1 | `--nodes 5 --edges 0.6` | 60 | 11 | 4,777 |
| 880122 | baeb57f1 | `--nodes 3 --edges 0.6` | 73 | 12 | 4,566 |
| 880123 | baeb57f1 | `--nodes 7 --groups 2 --disasters 0.3` | 53 | 8 | 4,412 |
| 880124 | baeb57f1 | `--nodes 5 --only restore revoke rotate kill cut` | 37 | 12 | 4,471 |
| all | | | 1,038 | 422 | 105,175 |

They had 27 restores, ten recoveries in which the operator did not repeat the revocations, and six outages of over 15 s in a held round. Two things were [excused](../lab/promises/README.md#what-is-excused):
in 880109 the cluster asked for an override when two disks of three were wiped, and in 880111 key holders refused one round after a restore.

### What the checker lacked

- A receipt's digest was compared with itself if the export lacked its round, and an export that ended early passed. `exported` now holds both (3,370 answers).
- `newest_in_order` (3,263), `counted` (2,544), `after_the_call` (31,086) and `calls_end` (35,111) are new. Each of the five must refuse two or three doctored records. The first three runs were checked again with them.
- A revoked bank was excused after a restore in `rightly_inside`, and the script's operator always repeated every revocation. So no run could have shown [bug 234](bugs/234-a-restore-lets-an-expelled-bank-back-in.md).
- The list has 17 new promises, and five new cases check some of them.

### The cases

Most were played once, at one of these commits. Those of bug 115 passed: a bank whose link stood still for 13 s in every 20 sent 101%. That of bug 200 passed twice, with 17 and 29 receipts of 300 in time, where 30 banks in turn all got one.
Five nodes on one core that restarted under 300 waiting banks gave all their receipts within 21 s and 7 s.

- **The case of bug 137 missed its limit in two runs of three** (bug 267), and **that of bug 120 in one of eleven** (bug 271). The later runs were made to find the causes.
- Six more starts failed through the checker's own mistakes, and passed once those were fixed. One new case sent eight banks into a round that closes with four, a copy of the scripts lacked `docs/`, and four starts imported a scratch file named `re.py`.

**Not run:** Harrowgate's case and its workload, the two campaigns, the release, runs in `standard`, and runs with a summed model or short certificates. §Q11, §F20, §F21, §A18, §X16, §B14 and §B15 were not checked from outside.
§Q2 says that one lying node cannot close a round early. An attack on the witnesses found that it can once the round has its quorum; no case plays that.

### After the last fixes

At 6eef562e, `check_all.py` made four more recording runs, with seeds 918521 to 918524: five nodes, three, seven in two groups, and three with key holders. They had 254 rounds, 68 faults and 25,585 calls, and
no violation. Five cases passed, among them that of bug 120. The two changes to the checker above were read by somebody else: the digests are now held against the export, and an excuse is gone, so both are stricter.

At the same commit, 100 new seeds of the liars' simulation passed. Of 2,500 new seeds of the main one, ten stopped for good ([bug 272](bugs/272-dead-nodes-still-count.md)), and none lost a receipt or gave a wrong sum.
A run of 200 with key holders was cut off after 130 s, before it had reported anything.

## After early deletion, sites and differences, from 50b2a3a4 to fc02e2bf

The list has 19 new promises, and there are ten new cases. Most runs shared 32 cores at a load of 100 to 330, so they had few episodes. No sum was wrong, and no receipt was lost. Two promises were broken:

- [Bug 278](bugs/278-safe-without-a-snapshot.md): the status called a disk safe to take away that had the only sound snapshot (§A1, §D5). Whoever made this check also mended that.
- [Bug 277](bugs/277-a-forged-deadline.md): a node that forges the ledger closed a round early (§Q2). It is open, and its case fails.

| seed | commit | recording run | rounds | faults | calls |
| --- | --- | --- | --- | --- | --- |
| 441099 to 441102 | 50b2a3a4 | the first four kinds of `check_all.py` | 136 | 35 | 11,803 |
| 771204 | 9e917ccb | `--nodes 5 --only storm-and-disk eleven witnessed` | 47 | 42 | 3,482 |
| 771301 | 8cd8506e | `--nodes 5 --models cards counts --disasters 0.3` | 159 | 2 | 10,021 |
| 771302 | 8cd8506e | `--nodes 5 --profile standard --drills 0.5` | 38 | 12 | 3,084 |
| 771303 | 8cd8506e | `--nodes 5`, with damaged notes | 25 | 10 | 1,860 |
| 771501 | 64a8fe3e | `--nodes 3 --edges 0.6` | 54 | 13 | 6,183 |
| 771502, twice | 64a8fe3e, fc02e2bf | `--nodes 5 --only restore revoke rotate kill cut` | 61 | 35 | 5,201 |
| all 11 | | | 520 | 149 | 41,634 |

None had a violation. In 771501 the cluster asked for one override, which the check excused. The first 771502 crashed the checker: two backups finished before they could be killed, and the script had not
recorded their last round. Its record passed without those two calls. The script now keeps that, and the second run had two such backups.

Seven campaigns had 180 rounds and 337 faults, among them 33 losses of power and four blackouts, and no violation. Their seeds were 441099, harsh and with a liar, 771201 to 771203, 771401 and 771402.
Four were built with a deadline of 6 s in place of 1.5 s, to leave time for deletions. A campaign does not count those.

### The cases

| new cases | runs | rounds | what happened |
| --- | --- | --- | --- |
| long rounds | 9 | 54 | 88 faults of one disk and 74 of two: 49 disks emptied, 64 rolled back and 123 rotten. 105 faults came just after the latest pieces had gone from every disk. No bank could send again |
| a silent site | 3 | 18 | 13 sites lost their disks, and 5 came back with them |
| differences | 7 | 210 | 100 faults at the nodes, with 33 emptied disks; 690 submits and 703 fetches killed; a bank's state lost 65 times, old 47 and rotten 60; 37 absences past the retention |

All of these passed. The 1,567 fetches of differences agreed to the bit, and the mask, a frozen tensor and the zeros never moved. The largest error in a round was 1.2e-4, or 2.7e-4 with outer momentum.
The first three runs of long rounds did not yet check that they had seen the pieces before they went.

84 of the older cases passed too. Eight starts failed through the checker's own mistakes: no consent to differences, a mask that was not shared, and a copy of the scripts without `docs/`.

**Not run:** the cases of Harrowgate and of 300 banks, those with an existing etcd, the release, and short certificates. No model was large enough to keep its running sums on the disk or to spool a download.
No power was cut under a model of differences, and no bug was planted to try the random cases. §S13, §F23, §F24, §M5, §D6, §D9 and §B16 to §B18 were not checked from outside.

## After large rounds, departures and recovery from a kit, from bf87abc8 to 08f911ed

The list has six new promises. There are five new cases, and a run can now recover and restore from an operator's kit. **This was not the whole check, and it did not pass.**
No sum was wrong, and no receipt was lost. The clusters were in memory (tmpfs), on 32 cores at a load of 50 to 350, so the runs had few episodes.

- [Bug 295](bugs/295-a-repeated-recover-begins-again.md): a repeated `recover` made the nodes begin again (§F12). Whoever made this check also mended that.
- [Bug 296](bugs/296-an-audit-passes-a-wrong-spare-signature.md): an audit passed a wrong spare signature (§C9). It now warns, but still passes.
- [Bug 297](bugs/297-four-nodes-count-as-five.md): a round of four nodes stopped while one was replaced (§F19). It is open.
- [Bug 298](bugs/298-the-status-counts-too-few-receipts.md): the status counted too few receipts (§R10). It is open.

"All large" is a build that takes every round for a large one.

| seed | commit | recording run | rounds | faults | calls | result |
| --- | --- | --- | --- | --- | --- | --- |
| 562101 | bf87abc8 | `--nodes 5 --only eleven eleven-revoked two-disks kill revoke resize` | 25 | 2 | 2,589 | passed |
| 562102 | bf87abc8 | `--nodes 5 --only restore override lose-node revoke rotate kill cut` | 26 | 7 | 2,573 | passed |
| 562103 | bf87abc8 | `--nodes 3 --edges 0.6` | 31 | 11 | 2,549 | passed |
| 562104 | bf87abc8 | `--nodes 7 --groups 2 --disasters 0.3` | 29 | 3 | 2,155 | passed |
| 562105 | bf87abc8 | `--nodes 3 --holders 4 --disasters 0.3` | 24 | 11 | 2,257 | passed |
| 562106 | bf87abc8 | `--nodes 5 --edges 0.6` | 32 | 6 | 2,652 | passed |
| 562107 | bf87abc8 | `--nodes 5 --only storm-and-disk lost-before-drain standby` | 62 | 31 | 4,594 | passed |
| 562121 | bf87abc8 | `--nodes 5 --from-kit --only override lossy-override kill` | 6 | 2 | 352 | **failed** |
| 562121 | bf87abc8 | `--nodes 5 --from-kit --only override lossy-override kill` | 6 | 2 | 1,804 | **failed** |
| 562122 | bf87abc8, all large | `--nodes 5 --only pieces partials sums wipe rollback two-disks kill pause cut` | 68 | 0 | 3,198 | **failed** |
| 562124 | bf87abc8 | `--nodes 5 --from-kit --disasters 1 --only restore revoke rotate suspend kill` | 75 | 17 | 5,093 | passed |
| 562125 | bf87abc8 | `--nodes 3 --from-kit --disasters 1 --only override restore revoke rotate kill wipe` | 6 | 0 | 359 | **failed** |
| 562125 | bf87abc8 | `--nodes 3 --from-kit --disasters 1 --only override restore revoke rotate kill wipe` | 14 | 6 | 5,211 | **failed** |
| 562125 | c0bfbe1f | `--nodes 3 --from-kit --disasters 1 --only override restore revoke rotate kill wipe` | 80 | 26 | 5,873 | passed |
| 562131 | bf87abc8 | `--nodes 5 --from-kit --recover-once --only lossy-override` | 40 | 10 | 3,838 | passed |
| 562132 | bf87abc8 | `--nodes 3 --from-kit --recover-once --disasters 1 --only override revoke rotate kill wipe` | 50 | 21 | 3,867 | passed |
| 562133 | bf87abc8 | `--nodes 5 --from-kit --recover-once --disasters 1 --only override restore kill` | 65 | 10 | 4,223 | passed |
| 562151 | c0bfbe1f | `--nodes 5 --from-kit --only lossy-override` | 20 | 4 | 1,364 | **failed** |
| 562151 | 08f911ed | `--nodes 5 --from-kit --only lossy-override` | 60 | 12 | 5,241 | passed |
| 562152 | c0bfbe1f | `--nodes 5 --from-kit --disasters 1 --only override kill` | 8 | 4 | 840 | **failed** |
| 562152 | 08f911ed | `--nodes 5 --from-kit --disasters 1 --only override kill` | 3 | 1 | 441 | **failed** |
| 562161 | 9a7e6528 | `--nodes 5 --edges 0.6` | 23 | 9 | 1,713 | passed |
| 562162 | 9a7e6528 | `--nodes 3 --edges 0.6` | 30 | 4 | 2,243 | passed |
| 562163 | 9a7e6528 | `--nodes 7 --groups 2 --disasters 0.3` | 17 | 7 | 1,389 | **failed** |
| 562164 | 9a7e6528 | `--nodes 3 --holders 4 --disasters 0.3` | 29 | 8 | 2,523 | passed |
| 562165 | 9a7e6528 | `--nodes 5 --only eleven eleven-revoked storm-and-disk` | 26 | 2 | 2,242 | passed |
| 562166 | 9a7e6528 | `--nodes 5 --holders 4 --models cards --from-kit --disasters 1 --only restore revoke rotate kill` | 69 | 5 | 7,810 | passed |
| all 27 | | | 924 | 221 | 78,993 | |

| seed | commit | campaign of 120 s | rounds | faults | result |
| --- | --- | --- | --- | --- | --- |
| 562111 | bf87abc8 | `--nodes 5 --harsh` | 21 | 40 | passed |
| 562112 | bf87abc8 | `--nodes 3 --liar` | 12 | 44 | passed |
| 562123 | bf87abc8, all large | `--nodes 5 --harsh` | 23 | 49 | passed |
| 562141 | 4ad4661f | `--nodes 5 --harsh --disasters --training` | 34 | 27 | passed |
| 562142 | 4ad4661f | `--nodes 5 --administer --mail --holders 4` | 54 | 69 | passed |
| 562143 | 4ad4661f | `--nodes 3 --restores --harsh` | 32 | 49 | passed |
| 562144 | 4ad4661f | `--nodes 5 --calamities` | 34 | 36 | passed |
| 562153 | c0bfbe1f, all large | `--nodes 5 --harsh --disasters` | 30 | 38 | passed |
| 562154 | c0bfbe1f, all large | `--nodes 5 --administer --restores` | 80 | 41 | passed |
| 562171 | 9a7e6528 | `--nodes 5 --harsh --profile standard` | 23 | 46 | passed |
| 562172 | 9a7e6528 | `--nodes 5 --liar` | 15 | 49 | passed |
| all 11 | | | 358 | 488 | |

Of 57 plays of cases, 55 passed. One failure was bug 296. The other was the new case of a large round, whose 8 million parameters turned out not to make one. With 11 million it passed twice.
At 4ad4661f the case of bug 267 passed twice. Those of bugs 120 and 200, and the restart under 300 banks, passed once each.

### The runs that failed

- **The first 562121 and the first 562125** were the script's mistake: it called before the nodes listened. In the second 562121 it gave a first round that `recover` refuses.
- **The second 562125** is bug 295, and passed after the fix. Runs 562131 to 562133 gave `recover` only once, to check the rest of it meanwhile.
- **562151 and 562152 at c0bfbe1f** got `bad_request` from `recover` while the nodes restarted. With that mended, 562152 failed because a repeat after the recovery is refused. That remains.
- **562122** never saw all nodes finished at once, with no fault, though its 68 rounds were right. A standby puts off a large round's last sum for 2.5 s, and these rounds took under 2 s. That is the likely cause, and is not proven.
- **562163** is bug 298.

### The simulation

| commit | kind | first seed | seeds | failed |
| --- | --- | --- | --- | --- |
| 4ad4661f | main | 5620000 | 600 | 1, bug 297 |
| 9a7e6528 | main | 5630000 | 5,000 | 0 |
| 9a7e6528 | key holders | 1005630000 | 750 | 0 |
| 9a7e6528 | differences | 10005630000 | 1,500 | 0 |
| 9a7e6528 | runs of pieces | 505630000 | 150 | 0 |

All the others passed. So did `TestLiars`, with 400 seeds. Its variants had not finished.

**Not run:** about half of the cases, among them Harrowgate's, those of Python and those with an existing etcd; the release; short certificates; the voters' simulation; and backups in S3.
No power was cut at a bank, and no bug was planted to try the new cases. §A20 and §Q11 were not checked.

## After sending twice, one mask and the window, from 2a012cfa to 59458007

A model that wrote none of those made these runs, after [its attack on them](attack-on-the-last-changes.md). **This was a small check, and not the whole one.**
No sum was wrong, no receipt was lost, and no check found a violation. The clusters were in memory (tmpfs), on four cores of a machine whose load was 30 to 100, so the runs had few episodes.

"All twice" is a build in which banks send to both replicas whenever those are well, and no node pushes a third copy unless the round is huge. "Counted" is one that only counts the requests that go twice.

| seed | commit | recording run | rounds | faults | calls | sent twice |
| --- | --- | --- | --- | --- | --- | --- |
| 101301 | 59458007 | `--nodes 5 --profile standard --edges 0.5` | 44 | 9 | 3,642 | |
| 101302 | 59458007, all twice | `--nodes 7 --groups 2 --profile standard`, with only faults of nodes, disks and banks' state | 54 | 55 | 4,638 | 1,347 |
| 101303 | 59458007 | `--nodes 3 --holders 4 --disasters 0.3` | 35 | 10 | 3,477 | |
| 101304 | 59458007 | `--nodes 5 --models cards counts`, whose one episode was `new-authorities` | 159 | 10 | 10,745 | |
| all | | | 292 | 84 | 22,502 | |

Each run's checks caught all 35 doctored records. Of the 55 faults of 101302, 46 were damage to a bank's state. In 101303, key holders refused two rounds after an override, which the check excuses.

| seed | commit | campaign | rounds | faults | sent twice |
| --- | --- | --- | --- | --- | --- |
| 101201 | 2a012cfa, all twice | `--nodes 5 --harsh --profile standard` | 24 | 40 | 854 |
| 101202 | 2a012cfa, all twice | `--nodes 3 --liar` | 8 | 35 | 220 |
| 101203 | 2a012cfa, all twice | `--nodes 7 --harsh --administer` | 26 | 29 | 914 |
| 101305 | 59458007 | `--nodes 5 --harsh --profile standard` | 13 | 38 | |

In these cases, two disks of five are destroyed, and the banks that have receipts never send again. Where banks are killed, each is killed up to twice in mid-submit, and three times in ten it then loses its state, so that it sends other bytes.

| seed | commit | case | rounds | losses of two disks | sent twice |
| --- | --- | --- | --- | --- | --- |
| 340803 | 2a012cfa, all twice | `slack-holds-at-saturated-nodes` | 2 | 2 | 323 |
| 382856 | 2a012cfa, all twice | the same rounds at the nodes' full speed, with a node killed or paused, 123 submits killed and 38 states lost | 6 | 6 | 1,083 |
| 523711 | 2a012cfa, all twice | `a-large-round-outlives-two-disks-ten-seconds-after-a-receipt` | 3 | 9 | 2,266 |
| 903343 | e370968d, counted | `slack-holds-at-saturated-nodes`. **Here the nodes asked by themselves** | 2 | 2 | 74 |
| 276761 | 59458007, counted | the same, with 56 submits killed and 22 states lost | 2 | 2 | 137 |

600 seeds of the simulation, from 7200000, passed at ad2d0d03 with banks that always send twice. They had 24,257 requests that one replica stored alone.

**What went wrong.** The first 800 seeds, from 7100000, were meant to send twice and did not, as their counts showed. They passed as ordinary seeds. A recorder from outside the project ran twice at e370968d, but its banks spread
their uploads over the deadline, so no node was busy and nothing went twice. Its first run had 6 rounds, 16 faults and no violation. Its second was given too little time for a deadline of 160 s, and ended unchecked.

**Not run:** every other case, among them Harrowgate's, those of Python and those with slow links; a job of trees under faults; a huge round; short certificates; and the release. No run had a round heavy enough for the nodes to time their processors,
and nothing outside the campaigns tried the trial of a slow link.

## The whole check, at ab74ca6c

[The final check](final-check.md) has the method, the same check at ed4ec82b, and the cause of each failure. **It did not pass in full.**
All 66 violations of run 981105 are [bug 592](bugs/592-a-restore-that-most-nodes-cannot-unpack.md), and that of run 981128 was a mistake of the check. The case that failed is that of starved nodes.
The case of bug 592 was written afterwards, and is not counted here. "Broken" also marks a promise that one of [the stated limits](limits.md) touches.

`sealedsum version 0.1.0+ab74ca6c (protocol 18, kit 5, data 5, backup 5)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 981101 | `--nodes 5 --edges 0.6` | 63 | 291 | 13 | 3,949 | 0 |
| 981102 | `--nodes 3 --edges 0.6` | 50 | 228 | 13 | 4,689 | 0 |
| 981103 | `--nodes 7 --groups 2 --disasters 0.3` | 65 | 301 | 22 | 4,040 | 0 |
| 981104 | `--nodes 3 --holders 4 --disasters 0.3` | 51 | 236 | 14 | 4,196 | 0 |
| 981105 | `--nodes 5 --models cards counts --disasters 0.3` | 22 | 108 | 6 | 6,287 | 66 |
| 981106 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 65 | 302 | 16 | 4,456 | 0 |
| 981107 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 53 | 236 | 17 | 3,792 | 0 |
| 981108 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 84 | 395 | 4 | 6,989 | 0 |
| 981109 | `--nodes 7 --edges 0.6` | 57 | 263 | 6 | 4,045 | 0 |
| 981110 | `--nodes 3 --only lost-before-drain wrong-clock` | 79 | 372 | 13 | 4,920 | 0 |
| 981111 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 71 | 323 | 16 | 4,449 | 0 |
| 981112 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 66 | 312 | 68 | 4,671 | 0 |
| 981113 | `--nodes 3 --models cards --only reshape kill` | 154 | 692 | 10 | 9,257 | 0 |
| 981114 | `--nodes 4 --only rot-in-turn` | 76 | 367 | 36 | 3,822 | 0 |
| 981115 | `--nodes 3 --only revoke suspend rotate kill` | 63 | 270 | 17 | 4,183 | 0 |
| 981116 | `--nodes 5 --only restore revoke rotate kill cut` | 39 | 179 | 10 | 3,362 | 0 |
| 981117 | `--nodes 5 --only witnessed vouched acquaintances kept-orders abandon rotate kill pause cut` | 84 | 364 | 26 | 4,555 | 0 |
| 981118 | `--nodes 5 --from-kit --disasters 1 --only override restore revoke rotate suspend kill` | 62 | 292 | 20 | 4,333 | 0 |
| 981119 | `--nodes 5 --only storm-and-disk` | 74 | 369 | 75 | 4,838 | 0 |
| 981120 | `--nodes 3 --holders 4 --only storm-and-disk` | 39 | 192 | 166 | 4,392 | 0 |
| 981121 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 70 | 310 | 79 | 4,753 | 0 |
| 981122 | `--nodes 3 --models cards --only storm storm-and-disk` | 90 | 390 | 42 | 8,372 | 0 |
| 981123 | `--nodes 5 --holders 4 --only storm storm-and-disk` | 49 | 215 | 143 | 4,738 | 0 |
| 981124 | `--nodes 3 --only storm-and-disk killed-catching-up` | 63 | 282 | 37 | 4,081 | 0 |
| 981125 | `--nodes 5 --only storm-and-disk` | 76 | 360 | 66 | 4,703 | 0 |
| 981126 | `--nodes 3 --holders 4 --only storm-and-disk` | 34 | 160 | 168 | 4,313 | 0 |
| 981127 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 75 | 326 | 95 | 4,746 | 0 |
| 981128 | `--nodes 3 --models cards --only storm storm-and-disk` | 101 | 454 | 93 | 9,734 | 1 |
| 981129 | `--nodes 5 --holders 4 --only storm storm-and-disk` | 55 | 241 | 120 | 4,749 | 0 |
| 981130 | `--nodes 3 --only storm-and-disk killed-catching-up` | 46 | 206 | 45 | 3,841 | 0 |
| 981131 | `--nodes 5 --only storm-and-disk` | 98 | 450 | 62 | 5,203 | 0 |
| 981132 | `--nodes 3 --holders 4 --only storm-and-disk` | 38 | 170 | 156 | 4,445 | 0 |
| 981133 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 88 | 390 | 77 | 5,117 | 0 |
| 981134 | `--nodes 3 --models cards --only storm storm-and-disk` | 112 | 547 | 87 | 9,132 | 0 |
| 981135 | `--nodes 5 --holders 4 --only storm storm-and-disk` | 38 | 176 | 166 | 3,807 | 0 |
| 981136 | `--nodes 3 --only storm-and-disk killed-catching-up` | 38 | 184 | 61 | 3,139 | 0 |
| 981137 | `--nodes 5 --only storm-and-disk` | 91 | 410 | 63 | 5,055 | 0 |
| 981138 | `--nodes 3 --holders 4 --only storm-and-disk` | 51 | 252 | 143 | 4,379 | 0 |
| 981139 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 77 | 350 | 78 | 4,645 | 0 |
| all | | 2,607 | 11,965 | 2,349 | 194,177 | 67 |

118 of 119 cases passed. Overrides that a cluster asked for: 2, and 3 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 24,362, cases: 1) |
| §S2 | **a check of it failed**: `unattended` in run 981105 |
| §S3 | **a check of it failed**: `unattended` in run 981105 |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15, 16, 198, 310, 523, 553; otherwise held (answers: 28,431, cases: 3) |
| §S5 | **broken** by open bug 589; otherwise held (occasions: 169, cases: 5) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 7, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §S10 | held (cases: 1) |
| §S11 | held (cases: 3) |
| §S12 | held in part: only that a site's disks can be lost at a receipt (cases: 1) |
| §S13 | not checked |
| §S14 | held (cases: 1) |
| §S15 | **broken** by open bug 553; otherwise held (cases: 6) |
| §S16 | not checked |
| §S17 | not checked |
| §S18 | not checked |
| §S19 | held (cases: 2) |
| §C1 | **broken** by open bug 7, 13, 14, 192; otherwise held (answers: 44,830, cases: 17) |
| §C2 | held (answers: 131,151, cases: 1) |
| §C3 | held (answers: 121,779) |
| §C4 | held (answers: 23,075, cases: 3) |
| §C5 | **broken** by open bug 1, 7, 183, 192, 553; otherwise held (answers: 42,886, cases: 5) |
| §C6 | held (answers: 20,468, cases: 21) |
| §C7 | not checked |
| §C8 | held (occasions: 6,690, cases: 1) |
| §C9 | held (answers: 539, cases: 4) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 192, 225; otherwise held (answers: 42,886, cases: 8) |
| §R2 | held (answers: 20,468, cases: 1) |
| §R3 | **broken** by open bug 1, 7, 192, 523; otherwise held (answers: 60,033, cases: 5) |
| §R4 | held (answers: 14,684, cases: 1) |
| §R5 | **broken** by open bug 15, 526; otherwise held (answers: 2,819, cases: 2) |
| §R6 | **broken** by open bug 220; otherwise **a check of it failed**: `known_answers` in run 981105 |
| §R7 | held (answers: 21,929, cases: 1) |
| §R8 | held (cases: 1) |
| §R9 | held (answers: 6,031) |
| §R10 | **a check of it failed**: `counted` in run 981128 |
| §R11 | held (cases: 1) |
| §Q1 | held (answers: 2,607, cases: 1) |
| §Q2 | **broken** by open bug 277, 590; otherwise held (answers: 2,096, occasions: 13, cases: 5) |
| §Q3 | **broken** by open bug 14; otherwise **a check of it failed**: `closed_for_good` in run 981105, `refused` in run 981105 |
| §Q4 | **a check of it failed**: `refused` in run 981105 |
| §Q5 | **a check of it failed**: `refused` in run 981105 |
| §Q6 | held (answers: 1,132, cases: 2) |
| §Q7 | **broken** by open bug 225, 437; otherwise **a check of it failed**: `abandoned` in run 981105, `closed_for_good` in run 981105 |
| §Q8 | held (answers: 13,743, cases: 1) |
| §Q9 | held (answers: 1,244) |
| §Q10 | **broken** by open bug 200, 511; otherwise **a check of it failed**: `a-burst-at-starved-nodes-gets-receipts-or-refusals` |
| §Q11 | **broken** by open bug 200; otherwise not checked |
| §Q12 | held (cases: 1) |
| §Q13 | **broken** by open bug 115; otherwise held in part: freezes of up to 13 s (cases: 3) |
| §Q14 | not checked |
| §F1 | **broken** by open bug 192; otherwise **a check of it failed**: `recovers` in run 981105 |
| §F2 | **broken** by open bug 1, 7, 20, 192, 198; otherwise held (occasions: 160, cases: 9) |
| §F3 | **broken** by open bug 117, 176, 272, 464, 555; otherwise **a check of it failed**: `recovers` in run 981105, `unattended` in run 981105 |
| §F4 | held (occasions: 1, cases: 4) |
| §F5 | **broken** by open bug 192, 198; otherwise held (occasions: 4, cases: 4) |
| §F6 | **given up** for §F2 |
| §F7 | **broken** by open bug 464; otherwise held (occasions: 735) |
| §F8 | **a check of it failed**: `unattended` in run 981105 |
| §F9 | **broken** by open bug 587; otherwise held in part: only the campaign fails or hangs a disk (occasions: 8, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 643, cases: 1) |
| §F11 | **broken** by open bug 213; otherwise held in part: given up for a node that runs through a lossy override (answers: 50, cases: 2) |
| §F12 | **a check of it failed**: `known_answers` in run 981105 |
| §F13 | **broken** by open bug 195; otherwise held (occasions: 10, cases: 1) |
| §F14 | **broken** by open bug 183; otherwise held (occasions: 26, cases: 1) |
| §F15 | held in part: the ledger's size is not followed (cases: 4) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | **broken** by open bug 487; otherwise held in part: one member, and only kills and lost disks (cases: 2) |
| §F18 | held (occasions: 6, cases: 1) |
| §F19 | held in part: no node runs twice (occasions: 162, cases: 1) |
| §F20 | **broken** by open bug 193; otherwise not checked |
| §F21 | not checked |
| §F22 | held in part: the site's processes are paused (cases: 1) |
| §F23 | not checked |
| §F24 | not checked |
| §F25 | **broken** by open bug 522, 553, 581; otherwise held (occasions: 2) |
| §F26 | not checked |
| §F27 | not checked |
| §F28 | not checked |
| §A1 | held (occasions: 11, cases: 5) |
| §A2 | **broken** by open bug 210; otherwise held (occasions: 19, cases: 4) |
| §A3 | held (occasions: 31, cases: 4) |
| §A4 | **broken** by open bug 234; otherwise held (occasions: 27) |
| §A5 | **broken** by open bug 1, 465; otherwise held (answers: 133, cases: 5) |
| §A6 | held (occasions: 27, cases: 1) |
| §A7 | held (answers: 25) |
| §A8 | held (occasions: 39, cases: 1) |
| §A9 | **broken** by open bug 99, 225, 235; otherwise held (occasions: 9, cases: 6) |
| §A10 | **broken** by open bug 22, 45, 220, 234, 293; otherwise **a check of it failed**: `known_answers` in run 981105 |
| §A11 | held (answers: 13,021, cases: 1) |
| §A12 | **broken** by open bug 160, 185, 545; otherwise held in part: a round is given up after an expulsion (occasions: 192, cases: 1) |
| §A13 | held (occasions: 3, cases: 1) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §A16 | held (occasions: 3, cases: 1) |
| §A17 | held in part: only a confirmation of another first round (cases: 1) |
| §A18 | not checked |
| §A19 | **broken** by open bug 592; otherwise held (occasions: 4) |
| §A20 | not checked |
| §U1 | held in part: five of the orders (cases: 1) |
| §U2 | held in part: no proposal expires (cases: 1) |
| §U3 | held (cases: 1) |
| §U4 | held (cases: 1) |
| §U5 | held in part: not with differences (cases: 1) |
| §U6 | held (cases: 1) |
| §U7 | held (cases: 1) |
| §U8 | not checked |
| §U9 | not checked |
| §T1 | held (cases: 1) |
| §T2 | held (cases: 1) |
| §T3 | not checked |
| §T4 | not checked |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | **broken** by open bug 195; otherwise **a check of it failed**: `known_answers` in run 981105 |
| §K3 | held (cases: 1) |
| §K4 | **broken** by open bug 22, 45, 114, 545; otherwise held in part: a round is given up after an expulsion (occasions: 74, cases: 3) |
| §K5 | held (answers: 1,244) |
| §K6 | **broken** by open bug 218; otherwise held (cases: 2) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | **broken** by open bug 101, 521, 522, 581; otherwise held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §K11 | not checked |
| §K12 | not checked |
| §M1 | **broken** by open bug 282, 293; otherwise held (occasions: 265, cases: 1) |
| §M2 | held (occasions: 12, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | **broken** by open bug 184; otherwise held in part: only memory (cases: 1) |
| §M5 | **broken** by open bug 546; otherwise not checked |
| §D1 | held (cases: 4) |
| §D2 | held (cases: 3) |
| §D3 | held (cases: 3) |
| §D4 | held (cases: 4) |
| §D5 | **broken** by open bug 289; otherwise held in part: no backup (cases: 6) |
| §D6 | not checked |
| §D7 | held in part: only consent to the kind (cases: 1) |
| §D8 | held in part: no buffers (cases: 1) |
| §D9 | not checked |
| §D10 | held in part: pages are zeroed, and no power is cut (cases: 1) |
| §D11 | held (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 76) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 21,929, cases: 1) |
| §X6 | held (answers: 2,607, cases: 3) |
| §X7 | **broken** by open bug 45, 114, 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §X16 | **broken** by open bug 13, 14, 135; otherwise not checked |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 80, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | **broken** by open bug 176, 526; otherwise held (occasions: 8, cases: 1) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 2) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | **a check of it failed**: `known_answers` in run 981105 |
| §B2 | **broken** by open bug 160; otherwise held (cases: 1) |
| §B3 | held (occasions: 52) |
| §B4 | held (cases: 3) |
| §B5 | **broken** by open bug 99, 185, 303, 390; otherwise held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | **broken** by open bug 145; otherwise held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | **given up** for speed; §B19 is what is left |
| §B14 | not checked |
| §B15 | not checked |
| §B16 | not checked |
| §B17 | held (cases: 1) |
| §B18 | not checked |
| §B19 | held (cases: 1) |
| §B20 | not checked |
| §B21 | not checked |
| §B22 | not checked |
| §V1 | held in part: no earlier release is run (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | **broken** by open bug 193, 581, 592; otherwise held (answers: 11, cases: 2) |
| §V4 | held in part: only what these scripts use (occasions: 38,333) |
| §V5 | not checked |
| §N1 | not checked |
| §N2 | held (cases: 2) |
| §N3 | not checked |
| §N4 | not checked |
| §N5 | not checked |
| §N6 | not checked |
| §N7 | not checked |
| §N8 | not checked |
| §N9 | not checked |
| §N10 | **broken** by open bug 16; otherwise not checked |
| §N11 | not checked |
| §N12 | not checked |
| §N13 | not checked |
| §N14 | not checked |
| §N15 | not checked |
| §N16 | not checked |
| §N17 | not checked |
| §N18 | not checked |
| §N19 | not checked |
| §N20 | not checked |
| §N21 | not checked |
| §N22 | not checked |
| §N23 | not checked |
| §N24 | not checked |
| §N25 | not checked |
| §N26 | not checked |
| §N27 | not checked |
| §N28 | not checked |
| §N29 | not checked |
| §N30 | not checked |
| §N31 | not checked |
| §N32 | not checked |
| §N33 | not checked |
| §N34 | not checked |
| §N35 | not checked |
| §N36 | not checked |
| §N37 | not checked |
| §N38 | not checked |
| §N39 | not checked |
| §N40 | not checked |
| §N41 | not checked |
| §N42 | not checked |
| §N43 | not checked |
| §N44 | not checked |
| §N45 | not checked |
| §N46 | not checked |
| §N47 | not checked |
| §N48 | not checked |
| §N49 | not checked |
| §N50 | not checked |
| §N51 | not checked |
| §N52 | not checked |
| §N53 | not checked |
| §N54 | not checked |
| §N55 | not checked |
| §N56 | not checked |
| §N57 | not checked |
| §N58 | not checked |
| §N59 | not checked |
| §N60 | not checked |
| §N61 | not checked |
| §N62 | not checked |
| §N63 | not checked |
| §N64 | not checked |
| §N65 | not checked |
| §N66 | not checked |
| §N67 | not checked |
| §N68 | not checked |
| §N69 | not checked |
| §N70 | not checked |
| §N71 | not checked |
| §N72 | not checked |
| §N73 | not checked |
| §N74 | not checked |
| §N75 | not checked |
| §N76 | not checked |
| §N77 | not checked |
| §N78 | not checked |
| §N79 | not checked |
| §N80 | not checked |
| §N81 | not checked |
| §N82 | not checked |
| §N83 | **broken** by open bug 530; otherwise not checked |
| §N84 | not checked |
| §N85 | not checked |
| §N86 | not checked |
| §N87 | not checked |
| §N88 | not checked |
| §N89 | not checked |
| §N90 | not checked |
| §N91 | not checked |
| §N92 | not checked |
| §N93 | not checked |
| §N94 | not checked |
| §N95 | not checked |
| §N96 | not checked |
| §N97 | not checked |
| §N98 | not checked |
| §N99 | not checked |
| §N100 | not checked |
| §N101 | not checked |
| §N102 | not checked |
| §N103 | not checked |
| §N104 | not checked |
| §N105 | not checked |
| §N106 | not checked |
| §N107 | not checked |
| §N108 | not checked |
| §N109 | not checked |
| §N110 | not checked |
| §N111 | not checked |
| §N112 | not checked |
| §N113 | not checked |
| §N114 | not checked |
| §N115 | not checked |
| §N116 | not checked |
| §N117 | not checked |
| §N118 | not checked |
| §N119 | not checked |
| §N120 | not checked |
| §N121 | not checked |
| §N122 | not checked |
| §N123 | not checked |
| §N124 | not checked |
| §N125 | not checked |
| §N126 | not checked |
| §N127 | not checked |
| §N128 | not checked |
| §N129 | not checked |
| §N130 | not checked |
| §N131 | not checked |
| §N132 | not checked |
| §N133 | not checked |
| §N134 | not checked |
| §N135 | not checked |
| §N136 | not checked |
| §N137 | not checked |
| §N138 | not checked |
| §N139 | not checked |
| §N140 | not checked |
| §N141 | not checked |
| §N142 | not checked |
| §N143 | not checked |
| §N144 | not checked |
| §N145 | not checked |
| §N146 | not checked |
| §N147 | not checked |
| §N148 | not checked |
| §N149 | not checked |
| §N150 | not checked |
| §N151 | not checked |
| §N152 | not checked |
| §N153 | not checked |
| §N154 | not checked |
| §N155 | not checked |
| §N156 | not checked |
| §N157 | not checked |
| §N158 | not checked |
| §N159 | not checked |
| §N160 | not checked |
| §N161 | not checked |
| §N162 | not checked |
| §N163 | not checked |

## The whole check, at 61a55fd5

This has the release's code. **No check found the product at fault.** Both violations are of run 736102, whose script stopped two nodes and then asked for a recovery's plan.
With that mended, the same seed had 29 rounds, 6 faults, two overrides that the cluster asked for, and no violation. [The final check](final-check.md) has the method.

`sealedsum version 0.1.0+61a55fd5 (protocol 18, kit 5, data 5, backup 5)`

| seed | cluster | rounds | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 736101 | `--nodes 5 --edges 0.6` | 47 | 213 | 10 | 3,850 | 0 |
| 736102 | `--nodes 3 --edges 0.6` | 3 | 22 | 2 | 732 | 2 |
| 736103 | `--nodes 7 --groups 2 --disasters 0.3` | 41 | 182 | 17 | 3,227 | 0 |
| 736104 | `--nodes 3 --holders 4 --disasters 0.3` | 47 | 207 | 10 | 4,179 | 0 |
| 736105 | `--nodes 5 --models cards counts --disasters 0.3` | 162 | 746 | 9 | 11,982 | 0 |
| 736106 | `--nodes 5 --profile standard --lifetime 240 --drills 0.5` | 39 | 180 | 5 | 4,181 | 0 |
| 736107 | `--nodes 3 --edges 0 --drills 0 --disasters 0.3` | 58 | 244 | 21 | 3,761 | 0 |
| 736108 | `--nodes 5 --holders 4 --models cards --drills 0.4` | 83 | 377 | 6 | 7,761 | 0 |
| 736109 | `--nodes 7 --edges 0.6` | 48 | 221 | 3 | 4,213 | 0 |
| 736110 | `--nodes 3 --only lost-before-drain wrong-clock` | 71 | 316 | 10 | 4,733 | 0 |
| 736111 | `--nodes 5 --only lost-before-drain wrong-clock standby rolling impatient` | 73 | 332 | 16 | 4,838 | 0 |
| 736112 | `--nodes 3 --holders 4 --only holder-shifts old-holder bank-state impatient` | 49 | 234 | 36 | 3,825 | 0 |
| 736113 | `--nodes 3 --models cards --only reshape kill` | 125 | 585 | 18 | 8,096 | 0 |
| 736114 | `--nodes 4 --only rot-in-turn` | 81 | 396 | 40 | 3,882 | 0 |
| 736115 | `--nodes 3 --only revoke suspend rotate kill` | 52 | 218 | 23 | 3,542 | 0 |
| 736116 | `--nodes 5 --only restore revoke rotate kill cut` | 32 | 151 | 12 | 3,662 | 0 |
| 736117 | `--nodes 5 --only witnessed vouched acquaintances kept-orders abandon rotate kill pause cut` | 90 | 443 | 33 | 4,557 | 0 |
| 736118 | `--nodes 5 --from-kit --disasters 1 --only override restore revoke rotate suspend kill` | 59 | 297 | 16 | 4,550 | 0 |
| 736119 | `--nodes 5 --only storm-and-disk` | 80 | 378 | 78 | 4,656 | 0 |
| 736120 | `--nodes 3 --holders 4 --only storm-and-disk` | 43 | 194 | 138 | 4,250 | 0 |
| 736121 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 86 | 370 | 90 | 5,051 | 0 |
| 736122 | `--nodes 3 --models cards --only storm storm-and-disk` | 89 | 387 | 55 | 8,368 | 0 |
| 736123 | `--nodes 5 --holders 4 --only storm storm-and-disk` | 57 | 250 | 92 | 4,506 | 0 |
| 736124 | `--nodes 3 --only storm-and-disk killed-catching-up` | 66 | 308 | 52 | 3,881 | 0 |
| 736125 | `--nodes 5 --only storm-and-disk` | 52 | 228 | 101 | 4,438 | 0 |
| 736126 | `--nodes 3 --holders 4 --only storm-and-disk` | 52 | 246 | 142 | 4,668 | 0 |
| 736127 | `--nodes 7 --groups 2 --only storm storm-and-disk` | 80 | 378 | 78 | 4,584 | 0 |
| 736128 | `--nodes 3 --models cards --only storm storm-and-disk` | 114 | 499 | 49 | 8,718 | 0 |
| 736129 | `--nodes 5 --holders 4 --only storm storm-and-disk` | 63 | 281 | 121 | 4,899 | 0 |
| 736130 | `--nodes 3 --only storm-and-disk killed-catching-up` | 43 | 217 | 64 | 3,902 | 0 |
| all | | 1,985 | 9,100 | 1,347 | 147,492 | 2 |

120 of 120 cases passed. Overrides that a cluster asked for: 1, and 2 for a node that was lost for good.

| promise | result |
| --- | --- |
| §S1 | **broken** by open bug 13; otherwise held in part: only the campaign sees an fsync (answers: 18,587, cases: 1) |
| §S2 | held in part: only the campaign cuts the power (occasions: 89, cases: 5) |
| §S3 | held in part: given up on fewer than five nodes (occasions: 2, cases: 10) |
| §S4 | **broken** by open bug 1, 7, 13, 14, 15, 16, 198, 310, 523, 553; otherwise held (answers: 21,771, cases: 3) |
| §S5 | **broken** by open bug 589; otherwise held (occasions: 128, cases: 5) |
| §S6 | held (cases: 1) |
| §S7 | held in part: only the campaign fails an fsync (occasions: 7, cases: 1) |
| §S8 | held (cases: 1) |
| §S9 | held (cases: 1) |
| §S10 | held (cases: 1) |
| §S11 | held (cases: 3) |
| §S12 | held in part: only that a site's disks can be lost at a receipt (cases: 1) |
| §S13 | not checked |
| §S14 | held (cases: 1) |
| §S15 | **broken** by open bug 553; otherwise held (cases: 6) |
| §S16 | not checked |
| §S17 | not checked |
| §S18 | not checked |
| §S19 | held (cases: 2) |
| §C1 | **broken** by open bug 7, 13, 14, 192; otherwise held (answers: 34,459, cases: 17) |
| §C2 | held (answers: 101,350, cases: 1) |
| §C3 | held (answers: 94,194) |
| §C4 | held (answers: 17,857, cases: 3) |
| §C5 | **broken** by open bug 1, 7, 183, 192, 553; otherwise held (answers: 34,440, cases: 5) |
| §C6 | held (answers: 15,872, cases: 21) |
| §C7 | held (occasions: 408) |
| §C8 | held (occasions: 5,020, cases: 1) |
| §C9 | held (answers: 384, cases: 4) |
| §C10 | held (cases: 1) |
| §R1 | **broken** by open bug 1, 7, 192, 225; otherwise held (answers: 34,440, cases: 8) |
| §R2 | held (answers: 15,872, cases: 1) |
| §R3 | **broken** by open bug 1, 7, 192, 523; otherwise held (answers: 49,416, cases: 5) |
| §R4 | held (answers: 11,230, cases: 1) |
| §R5 | **broken** by open bug 15, 526; otherwise held (answers: 2,238, cases: 2) |
| §R6 | **broken** by open bug 220; otherwise **a check of it failed**: `known_answers` in run 736102 |
| §R7 | held (answers: 15,942, cases: 1) |
| §R8 | held (cases: 1) |
| §R9 | held (answers: 4,624) |
| §R10 | held (answers: 4,372) |
| §R11 | held (cases: 1) |
| §Q1 | held (answers: 1,985, cases: 1) |
| §Q2 | **broken** by open bug 277, 590; otherwise held (answers: 1,640, occasions: 9, cases: 5) |
| §Q3 | **broken** by open bug 14; otherwise held (answers: 5,794, cases: 1) |
| §Q4 | held (answers: 4,359) |
| §Q5 | held (occasions: 3,392, cases: 4) |
| §Q6 | held (answers: 944, cases: 2) |
| §Q7 | **broken** by open bug 225, 437; otherwise held (answers: 2,646, cases: 1) |
| §Q8 | held (answers: 10,389, cases: 1) |
| §Q9 | held (answers: 450) |
| §Q10 | **broken** by open bug 200, 511; otherwise held (cases: 7) |
| §Q11 | **broken** by open bug 200; otherwise not checked |
| §Q12 | held (cases: 1) |
| §Q13 | **broken** by open bug 115; otherwise held in part: freezes of up to 13 s (cases: 3) |
| §Q14 | not checked |
| §F1 | **broken** by open bug 192; otherwise **a check of it failed**: `recovers` in run 736102 |
| §F2 | **broken** by open bug 1, 7, 20, 192, 198; otherwise held (occasions: 92, cases: 9) |
| §F3 | **broken** by open bug 117, 176, 272, 464, 555; otherwise **a check of it failed**: `recovers` in run 736102 |
| §F4 | held (occasions: 2, cases: 4) |
| §F5 | **broken** by open bug 192, 198; otherwise held (occasions: 2, cases: 4) |
| §F6 | **given up** for §F2 |
| §F7 | **broken** by open bug 464; otherwise held (occasions: 395) |
| §F8 | held (occasions: 49, cases: 5) |
| §F9 | **broken** by open bug 587; otherwise held in part: only the campaign fails or hangs a disk (occasions: 7, cases: 1) |
| §F10 | held in part: only the campaign slows a link (occasions: 364, cases: 1) |
| §F11 | **broken** by open bug 213; otherwise held in part: given up for a node that runs through a lossy override (answers: 10, cases: 2) |
| §F12 | **a check of it failed**: `known_answers` in run 736102 |
| §F13 | **broken** by open bug 195; otherwise held (occasions: 10, cases: 1) |
| §F14 | **broken** by open bug 183, 592; otherwise held (occasions: 15, cases: 1) |
| §F15 | held in part: the ledger's size is not followed (cases: 4) |
| §F16 | held in part: only the limit of a minute (cases: 1) |
| §F17 | **broken** by open bug 487; otherwise held in part: one member, and only kills and lost disks (cases: 2) |
| §F18 | held (occasions: 8, cases: 1) |
| §F19 | held in part: no node runs twice (occasions: 89, cases: 1) |
| §F20 | **broken** by open bug 193; otherwise not checked |
| §F21 | not checked |
| §F22 | held in part: the site's processes are paused (cases: 1) |
| §F23 | not checked |
| §F24 | not checked |
| §F25 | **broken** by open bug 522, 553, 581; otherwise held (occasions: 5) |
| §F26 | not checked |
| §F27 | not checked |
| §F28 | not checked |
| §A1 | held (occasions: 11, cases: 5) |
| §A2 | **broken** by open bug 210; otherwise held (occasions: 16, cases: 4) |
| §A3 | held (occasions: 24, cases: 4) |
| §A4 | **broken** by open bug 234; otherwise held (occasions: 17) |
| §A5 | **broken** by open bug 1, 465; otherwise held (answers: 104, cases: 5) |
| §A6 | held (occasions: 15, cases: 1) |
| §A7 | held (answers: 13) |
| §A8 | held (occasions: 19, cases: 1) |
| §A9 | **broken** by open bug 99, 225, 235; otherwise held (occasions: 5, cases: 6) |
| §A10 | **broken** by open bug 22, 45, 220, 234, 293; otherwise **a check of it failed**: `known_answers` in run 736102 |
| §A11 | held (answers: 9,921, cases: 1) |
| §A12 | **broken** by open bug 160, 185, 545; otherwise held in part: a round is given up after an expulsion (occasions: 125, cases: 1) |
| §A13 | held (occasions: 2, cases: 1) |
| §A14 | held (cases: 2) |
| §A15 | held (cases: 1) |
| §A16 | held (occasions: 1, cases: 1) |
| §A17 | held in part: only a confirmation of another first round (cases: 1) |
| §A18 | not checked |
| §A19 | held (cases: 1) |
| §A20 | not checked |
| §U1 | held in part: five of the orders (cases: 1) |
| §U2 | held in part: no proposal expires (cases: 1) |
| §U3 | held (cases: 1) |
| §U4 | held (cases: 1) |
| §U5 | held in part: not with differences (cases: 1) |
| §U6 | held (cases: 1) |
| §U7 | held (cases: 1) |
| §U8 | not checked |
| §U9 | not checked |
| §T1 | held (cases: 1) |
| §T2 | held (cases: 1) |
| §T3 | not checked |
| §T4 | not checked |
| §K1 | held in part: only letters (cases: 1) |
| §K2 | **broken** by open bug 195; otherwise **a check of it failed**: `known_answers` in run 736102 |
| §K3 | held (cases: 1) |
| §K4 | **broken** by open bug 22, 45, 114, 545; otherwise held in part: a round is given up after an expulsion (occasions: 52, cases: 3) |
| §K5 | held (answers: 450) |
| §K6 | **broken** by open bug 218; otherwise held (cases: 2) |
| §K7 | held in part: only another bound (cases: 4) |
| §K8 | held (cases: 1) |
| §K9 | **broken** by open bug 101, 521, 522, 581; otherwise held in part: no expired certificate (cases: 1) |
| §K10 | held (cases: 1) |
| §K11 | not checked |
| §K12 | not checked |
| §M1 | **broken** by open bug 282, 293; otherwise held (occasions: 308, cases: 1) |
| §M2 | held (occasions: 7, cases: 1) |
| §M3 | held (cases: 1) |
| §M4 | **broken** by open bug 184; otherwise held in part: only memory (cases: 1) |
| §M5 | **broken** by open bug 546; otherwise not checked |
| §D1 | held (cases: 4) |
| §D2 | held (cases: 3) |
| §D3 | held (cases: 3) |
| §D4 | held (cases: 4) |
| §D5 | **broken** by open bug 289; otherwise held in part: no backup (cases: 6) |
| §D6 | not checked |
| §D7 | held in part: only consent to the kind (cases: 1) |
| §D8 | held in part: no buffers (cases: 1) |
| §D9 | not checked |
| §D10 | held in part: pages are zeroed, and no power is cut (cases: 1) |
| §D11 | held (cases: 1) |
| §X1 | held in part: only the key is searched for (occasions: 58) |
| §X2 | held in part: only a fixed list of lies (cases: 4) |
| §X3 | **broken** by open bug 55; otherwise held in part: only one operator's orders (cases: 1) |
| §X4 | held in part: only a fixed list of lies (cases: 1) |
| §X5 | held in part: no derived values (answers: 15,942, cases: 1) |
| §X6 | held (answers: 1,985, cases: 3) |
| §X7 | **broken** by open bug 45, 114, 135; otherwise held in part: only a revoked node, and a deleted order (cases: 4) |
| §X8 | held (cases: 1) |
| §X9 | **broken** by open bug 139; otherwise held in part: a flood and nonsense, but no signed lie (cases: 1) |
| §X10 | held in part: no attack on decrypted output (cases: 1) |
| §X11 | held in part: requests are seen, but not timed (cases: 1) |
| §X12 | held in part: only from loopback (cases: 1) |
| §X13 | held (cases: 1) |
| §X14 | held (cases: 1) |
| §X15 | held in part: only a fixed list of lies (cases: 3) |
| §X16 | **broken** by open bug 13, 14, 135; otherwise not checked |
| §H1 | **broken** by open bug 20, 47, 55; otherwise held in part: only that one set is unmasked (cases: 2) |
| §H2 | held (occasions: 50, cases: 1) |
| §H3 | held in part: what holders learn cannot be seen (cases: 1) |
| §H4 | **broken** by open bug 176, 526; otherwise held (occasions: 4, cases: 1) |
| §H5 | **broken** by open bug 20; otherwise held in part: no power is cut (occasions: 2) |
| §H6 | held in part: one holder of four, whose shares were spoilt (cases: 1) |
| §H7 | held (cases: 2) |
| §H8 | held (cases: 1) |
| §B1 | **a check of it failed**: `known_answers` in run 736102 |
| §B2 | **broken** by open bug 160; otherwise held (cases: 1) |
| §B3 | held (occasions: 24) |
| §B4 | held (cases: 3) |
| §B5 | **broken** by open bug 99, 185, 303, 390; otherwise held (cases: 4) |
| §B6 | held (cases: 2) |
| §B7 | held (cases: 2) |
| §B8 | held (cases: 2) |
| §B9 | held in part: not FLARE's server (cases: 2) |
| §B10 | **broken** by open bug 145; otherwise held (cases: 1) |
| §B11 | held (cases: 1) |
| §B12 | held in part: no bank has heard of another bound (cases: 2) |
| §B13 | **given up** for speed; §B19 is what is left |
| §B14 | not checked |
| §B15 | not checked |
| §B16 | not checked |
| §B17 | held (cases: 1) |
| §B18 | not checked |
| §B19 | held (cases: 1) |
| §B20 | not checked |
| §B21 | not checked |
| §B22 | not checked |
| §V1 | held in part: no earlier release is run (cases: 1) |
| §V2 | held (cases: 1) |
| §V3 | **broken** by open bug 193, 581; otherwise held (answers: 10, cases: 3) |
| §V4 | held in part: only what these scripts use (occasions: 29,660) |
| §V5 | not checked |
| §N1 | not checked |
| §N2 | held (cases: 2) |
| §N3 | not checked |
| §N4 | not checked |
| §N5 | not checked |
| §N6 | not checked |
| §N7 | not checked |
| §N8 | not checked |
| §N9 | not checked |
| §N10 | **broken** by open bug 16; otherwise not checked |
| §N11 | not checked |
| §N12 | not checked |
| §N13 | not checked |
| §N14 | not checked |
| §N15 | not checked |
| §N16 | not checked |
| §N17 | not checked |
| §N18 | not checked |
| §N19 | not checked |
| §N20 | not checked |
| §N21 | not checked |
| §N22 | not checked |
| §N23 | not checked |
| §N24 | not checked |
| §N25 | not checked |
| §N26 | not checked |
| §N27 | not checked |
| §N28 | not checked |
| §N29 | not checked |
| §N30 | not checked |
| §N31 | not checked |
| §N32 | not checked |
| §N33 | not checked |
| §N34 | not checked |
| §N35 | not checked |
| §N36 | not checked |
| §N37 | not checked |
| §N38 | not checked |
| §N39 | not checked |
| §N40 | not checked |
| §N41 | not checked |
| §N42 | not checked |
| §N43 | not checked |
| §N44 | not checked |
| §N45 | not checked |
| §N46 | not checked |
| §N47 | not checked |
| §N48 | not checked |
| §N49 | not checked |
| §N50 | not checked |
| §N51 | not checked |
| §N52 | not checked |
| §N53 | not checked |
| §N54 | not checked |
| §N55 | not checked |
| §N56 | not checked |
| §N57 | not checked |
| §N58 | not checked |
| §N59 | not checked |
| §N60 | not checked |
| §N61 | not checked |
| §N62 | not checked |
| §N63 | not checked |
| §N64 | not checked |
| §N65 | not checked |
| §N66 | not checked |
| §N67 | not checked |
| §N68 | not checked |
| §N69 | not checked |
| §N70 | not checked |
| §N71 | not checked |
| §N72 | not checked |
| §N73 | not checked |
| §N74 | not checked |
| §N75 | not checked |
| §N76 | not checked |
| §N77 | not checked |
| §N78 | not checked |
| §N79 | not checked |
| §N80 | not checked |
| §N81 | not checked |
| §N82 | not checked |
| §N83 | **broken** by open bug 530; otherwise not checked |
| §N84 | not checked |
| §N85 | not checked |
| §N86 | not checked |
| §N87 | not checked |
| §N88 | not checked |
| §N89 | not checked |
| §N90 | not checked |
| §N91 | not checked |
| §N92 | not checked |
| §N93 | not checked |
| §N94 | not checked |
| §N95 | not checked |
| §N96 | not checked |
| §N97 | not checked |
| §N98 | not checked |
| §N99 | not checked |
| §N100 | not checked |
| §N101 | not checked |
| §N102 | not checked |
| §N103 | not checked |
| §N104 | not checked |
| §N105 | not checked |
| §N106 | not checked |
| §N107 | not checked |
| §N108 | not checked |
| §N109 | not checked |
| §N110 | not checked |
| §N111 | not checked |
| §N112 | not checked |
| §N113 | not checked |
| §N114 | not checked |
| §N115 | not checked |
| §N116 | not checked |
| §N117 | not checked |
| §N118 | not checked |
| §N119 | not checked |
| §N120 | not checked |
| §N121 | not checked |
| §N122 | not checked |
| §N123 | not checked |
| §N124 | not checked |
| §N125 | not checked |
| §N126 | not checked |
| §N127 | not checked |
| §N128 | not checked |
| §N129 | not checked |
| §N130 | not checked |
| §N131 | not checked |
| §N132 | not checked |
| §N133 | not checked |
| §N134 | not checked |
| §N135 | not checked |
| §N136 | not checked |
| §N137 | not checked |
| §N138 | not checked |
| §N139 | not checked |
| §N140 | not checked |
| §N141 | not checked |
| §N142 | not checked |
| §N143 | not checked |
| §N144 | not checked |
| §N145 | not checked |
| §N146 | not checked |
| §N147 | not checked |
| §N148 | not checked |
| §N149 | not checked |
| §N150 | not checked |
| §N151 | not checked |
| §N152 | not checked |
| §N153 | not checked |
| §N154 | not checked |
| §N155 | not checked |
| §N156 | not checked |
| §N157 | not checked |
| §N158 | not checked |
| §N159 | not checked |
| §N160 | not checked |
| §N161 | not checked |
| §N162 | not checked |
| §N163 | not checked |
