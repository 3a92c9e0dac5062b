# Flower and FLARE at 5 million parameters

The question was whether three witnesses, the door, checkpoints and streaming had cost us either race.
Commits 51b61273 and cb4751b6 took turns on an idle machine with 32 AMD EPYC cores, AVX2 and one disk, three times each.
Each turn was `benchmarks/flower/compare.py --runs 1` on 14 cores, and then `benchmarks/flare/compare.py --runs 1`. Every average was compared with the true one.
The very first turn, of 51b61273, followed the installation, and both peers were slower in it.

## Flower: ten banks, whole rounds

| seconds for a round | beside 51b61273 | beside cb4751b6 |
| --- | --- | --- |
| Flower, no encryption | 2.90, 1.99, 1.95 | 1.96, 1.89, 1.92 |
| SealedSum | 1.30, 1.34, 1.46 | 1.19, 1.24, 1.26 |
| with least weights | 1.18, 1.26, 1.23 | 1.09, 0.99, 1.02 |
| with fresh values | 1.44, 1.47, 1.50 | 1.31, 1.22, 1.40 |

| core-seconds, servers + banks | beside 51b61273 | beside cb4751b6 |
| --- | --- | --- |
| Flower | 2.85 + 4.79, 2.13 + 3.09, 2.09 + 2.99 | 2.15 + 3.03, 2.02 + 2.85, 2.00 + 2.76 |
| SealedSum | 5.23 + 9.48, 5.55 + 9.37, 5.77 + 9.52 | 4.46 + 8.98, 4.67 + 8.78, 4.64 + 8.97 |
| with least weights | 4.74 + 8.73, 4.96 + 8.95, 4.67 + 8.66 | 3.69 + 8.52, 3.24 + 7.85, 3.33 + 7.77 |
| with fresh values | 5.87 + 10.33, 6.21 + 10.51, 5.94 + 10.17 | 5.14 + 9.83, 4.79 + 9.25, 5.34 + 9.97 |

## FLARE with TenSEAL: forty banks at once

| | beside 51b61273 | beside cb4751b6 |
| --- | --- | --- |
| FLARE, s | 62.96, 56.47, 56.53 | 62.57, 54.55, 57.16 |
| `compact`, s | 1.95, 2.16, 2.23 | 1.69, 1.64, 1.73 |
| `standard`, s | 11.89, 19.48, 19.93 | 10.77, 10.74, 11.64 |
| FLARE's server, core-s | 78.2, 70.6, 74.3 | 77.9, 70.5, 72.0 |
| nodes with `compact`, core-s | 14.1, 12.5, 12.5 | 10.4, 9.5, 9.5 |
| nodes with `standard`, core-s | 76.1, 78.3, 76.3 | 67.5, 67.6, 68.1 |

## What it shows

The newer commit won every pair. It is 34 and 5.3 times as fast as FLARE's encrypted aggregation.
Against Flower with no encryption it takes 0.65 of the time, so it is not twice as fast, and two thirds of its processor time is at the banks.
Its 2.8 times Flower's processor time looks worse than the 2.3 of [bank-speed.md](bank-speed.md), but 51b61273 took 2.9 and 3.0 on this machine.
