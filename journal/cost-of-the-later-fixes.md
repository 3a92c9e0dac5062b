# What the later fixes cost on the main job

These fixes lie between 541488a8 and 31ebe18d. Those on the main job's path are the close that is put off ([423](bugs/423-saturated-nodes-leave-banks-out.md)),
the door that sees a full link ([422](bugs/422-a-full-link-into-the-cluster.md)), and the checks of [headers](bugs/473-a-corrupt-header-is-not-seen.md) and [hung writes](bugs/482-one-write-hangs.md).

Each figure is one run of `sealedsum bench` on an idle machine with 32 cores. The builds ran in turn, three times, with no fault.

| | 541488a8 | 31ebe18d |
| --- | --- | --- |
| **`one-machine.toml`, its first round** | | |
| median receipt wait, s | 0.053, 0.049, 0.055 | 0.054, 0.054, 0.057 |
| p99 receipt wait, s | 0.63, 1.09, 1.32 | 1.58, 0.63, 0.68 |
| close to publication, s | 0.14, 0.13, 0.12 | 0.17, 0.13, 0.15 |
| p99 added wait, s | 1.19, 1.06, 0.82 | 1.00, 0.81, 0.80 |
| the nodes' processor time, s | 111, 96, 98 | 103, 99, 100 |
| a node's peak memory, MB | 321, 984, 322 | 332, 989, 326 |
| **`quick-rounds.toml`, the median of 20 rounds** | | |
| p99 added wait, s | 0.83, 0.82, 0.84 | 0.84, 0.84, 0.83 |
| the nodes' processor time in all, s | 42, 40, 39 | 42, 43, 41 |
| a node's peak memory, MB | 189, 184, 187 | 856, 852, 184 |

No difference is larger than that between two runs of one build. The peaks of memory were [bug 505](bugs/505-the-ballast-takes-memory.md).

## The third log and the third witness

The same method, with 10 quick rounds.

| | 99f93d02 | df347bdd |
| --- | --- | --- |
| `one-machine.toml`: median receipt wait, s | 0.052, 0.057, 0.053 | 0.054, 0.055, 0.057 |
| p99 receipt wait, s | 0.65, 0.80, 0.85 | 0.67, 1.64, 0.81 |
| p99 added wait, s | 1.22, 0.88, 0.74 | 1.04, 0.76, 0.80 |
| the nodes' processor time, s | 113, 105, 98 | 106, 100, 101 |
| `quick-rounds.toml`: p99 added wait, s | 0.93, 0.86, 0.92 | 0.91, 0.89, 0.98 |

## All the fixes together

The same method, at 5a25a4ca and 4aedcef6. `one-machine.toml` was cut to two rounds, with its kill in the second. `quick-rounds.toml` was cut to 24, with the leader's site silent in round 20. The host was busy during the first run of each build.

| | 5a25a4ca | 4aedcef6 |
| --- | --- | --- |
| **`one-machine.toml`, no fault** | | |
| median receipt wait, s | 0.026, 0.032, 0.033 | 0.123, 0.075, 0.064 |
| p99 receipt wait, s | 0.60, 0.55, 0.58 | 0.89, 1.71, 1.50 |
| p99 added wait, s | 1.38, 0.90, 0.91 | 3.11, 0.83, 0.88 |
| the nodes' processor time, s | 72, 74, 79 | 131, 115, 109 |
| a node's peak memory, MB | 323, 318, 325 | 330, 327, 340 |
| **with a node killed** | | |
| p99 receipt wait, s | 1.9, 2.0, 2.5 | 12.0, 10.5, 10.7 |
| p99 added wait, s | 3.7, 0.8, 0.9 | 15.3, 15.1, 14.9 |
| banks in the round | 290, 290, 290 | 300, 300, 300 |
| **`quick-rounds.toml`, the median round** | | |
| median receipt wait, s | 0.47, 0.44, 0.43 | 0.60, 0.60, 0.59 |
| close to publication, s | 0.13, 0.11, 0.12 | 0.31, 0.31, 0.30 |
| p99 added wait, s | 0.72, 0.65, 0.70 | 0.86, 0.87, 0.85 |
| **with the silent site** | | |
| p99 added wait, s | 3.3, 3.5, 3.3 | 14.7, 14.3, 14.2 |

So the nodes take about half as much processor time again with large updates, and a fault holds receipts for 10 to 15 s. After the kill the close was put off, which let in ten stragglers that were refused before. `quick-rounds.toml` misses its limit of 5 s in every run.

Three more runs each, at 5a25a4ca and the final code, 14c53524, gave much the same:

| | 5a25a4ca | 14c53524 |
| --- | --- | --- |
| `one-machine.toml`, no fault: the nodes' processor time, s | 82, 72, 73 | 101, 106, 102 |
| p99 receipt wait, s | 0.43, 1.09, 1.06 | 1.51, 1.40, 0.64 |
| p99 added wait, s | 1.60, 0.83, 1.02 | 0.91, 0.87, 0.79 |
| with a node killed: p99 added wait, s | 0.6, 0.9, 0.8 | 15.5, 14.6, 13.1 |
| `quick-rounds.toml`, the median round: p99 added wait, s | 0.64, 0.65, 0.67 | 0.88, 0.88, 0.85 |
| with the silent site | 3.3, 3.3, 3.3 | 14.4, 14.6, 14.2 |
