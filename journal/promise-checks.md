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
