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
