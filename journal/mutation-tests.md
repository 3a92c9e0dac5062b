# Mutation tests

A review planted 17 bugs in groups, partial sums, vouchers, models and key holders. The short tests caught 7, and only two of those
by a unit test. Two showed as a wait of three minutes that timed out. The checks were all in the code, but nothing would have noticed their removal.

`make mutate` now breaks each condition in turn and runs the short tests. A *guard* is a mutant whose words suggest a signature, a threshold,
a hash or a deletion. The run fails if a guard survives that `lab/mutate/survivors.txt` gives no reason for.

## The tool

| option | what we found |
| --- | --- |
| Gremlins 0.6.0 | It negates comparisons, but has no mutant that removes a check. It runs one package's tests or else the whole module's, and compiles each mutant. On `fold`, two workers judged 52 mutants in 200 s, with 2.8 s of processor for each. |
| go-mutesting | Not tried: we could not get it. |
| our own, `lab/mutate` | Every mutant is compiled in at once, and a variable turns one on. Each test first runs with none, and logs those that would have changed a value. Only those tests are then tried. The first run judged 4,877 mutants in 102 s on eight cores, with a budget of 1 s for each. |

The missing mutant decided it. Tests catch 91% of the inverted conditions, since almost any test trips over those, and only 66% of
those that are made false. The second kind is what the review had planted.

## The result

The share of all mutants that are caught is **74.2%, of 4,841. The aim was 90%, and it is missed.**

| package | mutants | caught |
| --- | --- | --- |
| `round` | 1,778 | 86.2% |
| `receive` | 98 | 76.5% |
| `ledger` | 376 | 74.7% |
| `fold` | 290 | 73.4% |
| `remote`, four files | 233 | 73.0% |
| `holder` | 415 | 72.0% |
| `client`, nine files | 601 | 68.6% |
| `blobs` | 478 | 63.6% |
| `relay` | 243 | 60.1% |
| `control` | 329 | 48.6% |

The figure is put together from parts, because the machine's load average passed 150 and the whole run was stopped halfway. `fold`, `ledger`, `relay` and
`round` keep the catches of a run ten minutes earlier, and their survivors were tried again with a budget of 6 s and without `lab/liar`.
The others had 10 s. The simulation and its liars were not used, and would catch more. Of the 3,592 catches, 199 are a test that hangs, which names no promise.
Most of those are in `ledger`. Before the new tests, with all of `client` and a budget of only 1 s, the share was 37.1%, and in `round` 56.0%.

The 1,249 survivors were:

| kind | mutants | what they are |
| --- | --- | --- |
| guards | 51 | Eight have since been caught, which makes 504 of 547. `survivors.txt` has the other 43: second lines of defence, checks that only save work, and three that are not tested yet. |
| an error that is passed on | 256 | Mostly a disk, a call or an encoding that no short test makes fail at just that point. |
| a boundary | 137 | `<` for `<=`, often on a time or a generous limit. |
| others that no test makes matter | 296 | Rare branches and defensive conditions. Some are real gaps, such as restoring added models in the ledger. |
| others that a test reaches | 509 | In the sample that we read, most are pacing, taking turns, logging and caches, which change only time. Tests never measure that. We did not read them all. |

Guards are picked by a regular expression, so some are no guards, and a check in other words is counted among the others.

## What caught them

- **Scenario scripts** now cover groups, checkpoints, vouchers, key holders, models and drains. A failure prints the script's promise and the paragraph of the line.
- **A federation in memory** (`client/inmemory_test.go`) runs the real nodes, holders and client on a clock that jumps. Its tests take about two seconds
  together, and one that waits in vain fails at once. Each lie is aimed at one of a bank's checks.
- All 17 planted bugs, written again from their descriptions, now fail a test in under 2 s, with a message that names the promise.

Nine tests with real processes, of 13 to 48 s each, moved to the long suite.

## Checks that checked nothing

Campaigns and workloads now say how often each check applied, and fail if one that the run was meant to show never did. That turned up more:

- A campaign's readers took the number of shards from its first round, and the checker excused a read of a shard that did not exist. Both are gone.
- `TestTwoModelsUnderFaults` is set to abandon one round in six, and in one run of 14 rounds it abandoned none. Other tests do.
- Two of the first three random workloads were refused before they began, since they drew banks that need key holders. They run only on request, so nobody had seen it.

A random workload no longer fails because a fault's moment never came, as long as half of its faults fired.

## Wrong guesses

- We took a small budget for harmless. At 2.5 s on a busy machine it skipped the scenario scripts for some mutants, and an inverted count of acks seemed to survive.
  Guards now get three times the budget. For the same reason a hang counts only if the test is quick without the mutant just afterwards.
- The first version wrote its report only at the end. It now tries the guards first, and writes the report when it is interrupted too.
