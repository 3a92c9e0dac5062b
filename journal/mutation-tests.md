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

The missing mutant decided it. At first the tests caught 91% of the inverted conditions, since almost any test trips over those, and only 66% of
those that are made false. It is now 98% and 85%. The second kind is what the review had planted.

## The result

One whole run at `0f121b2` caught **89.1% of 5,125 mutants. The aim was 90%, and it is missed by 47.** It was split by package over two virtual machines
of 8 cores, and took 15 and 19 minutes. The simulation and its liars are not used, and would catch more. Of the 4,566 catches, 142 are a test that hangs.

| package | mutants | caught | the first report |
| --- | ---: | ---: | ---: |
| `relay` | 230 | 97.8% | 60.1% |
| `round`, `policy`, `record`, `rules` and `place`, once one package | 1,837 | 92.4% | 86.2% |
| `blobs` | 468 | 91.2% | 63.6% |
| `holder` | 415 | 91.1% | 72.0% |
| `ledger` | 381 | 88.7% | 74.7% |
| `control` | 328 | 87.5% | 48.6% |
| `fold` | 349 | 87.1% | 73.4% |
| `remote`, four files, and the audit | 227 | 81.9% | 73.0% |
| `receive` | 102 | 81.4% | 76.5% |
| `client`, twelve files and before that nine | 788 | 81.3% | 68.6% |
| all | 5,125 | 89.1% | 74.2% |

The first report was put together from parts on a very busy machine, with a budget of 6 to 10 s for each mutant. It is now 45 s, so a part of the gain is not from new tests.

**Of the 606 guards, 579 are caught**, none by a hang. The test that catches one takes 0.1 s in the median, and at most 2.1 s. For 546 its message names the promise.
The other 33 fail without that. Some make a test panic first, and some break no promise, such as the wording of an order or a file that is kept too long.
The 27 that survive are in `lab/mutate/survivors.txt`, each with its reason: 13 are second lines of defence, and 14 change only how much work is done, by whom, or how long a drain waits.

The 532 other survivors are:

| kind | mutants | what they are |
| --- | ---: | --- |
| an error that is passed on | 135 | Mostly an encoding that cannot fail, a bank's disk at just that point, or an error that the next line meets again. |
| a boundary | 75 | `<` for `<=`, often on a time or a generous limit. |
| others that no test makes matter | 109 | Rare branches, and conditions that keep a forged record from causing a panic. |
| others that a test reaches | 213 | Mostly caches, pacing, skipped work and logging, which change only time. |

We went through the lists, but did not prove each survivor harmless. Guards are picked by a regular expression, so some are no guards, and a check in other words
is counted among the others. These are such checks that no short test holds yet:

- A bank's second look for later claims, when two of its calls race (`noteClaim`), and that it keeps the earliest first use of a key (`keepFirstUse`).
- Which key's limits count as a model's first consent after a rotation (`checkConsent`), and that decrypting under a key is no consent to it (`readKeys`).
- How a bank opens an added model, and what it does when a lost piece cannot be sent again.
- Two of the ledger's checks that its streams have not gone back or out of step (`publish`, `takeReady`).

## What caught them

- **Scenario scripts** now cover groups, checkpoints, vouchers, key holders, models and drains. A failure prints the script's promise and the paragraph of the line.
- **A federation in memory** (`client/inmemory_test.go`) runs the real nodes, holders and client on a clock that jumps. Each of its tests takes about
  a second, and one that waits in vain fails at once. Each lie is aimed at one of a bank's checks.
- **Each part of a node on a clock that jumps**, with a disk in memory whose every operation a test can fail or hold up (`blobstest`). That is how
  `control`, `relay`, `fold` and `blobs` are tested for what they do after a failure, and when. These tests found no defect in the product.
- All 17 planted bugs, written again from their descriptions, now fail a test in under 2 s, with a message that names the promise.

## Fifteen minutes

`make test` must take at most 900 s on 2 cores from empty caches. These runs had 2 pinned cores of an otherwise idle virtual machine.
Go's modules and Python's packages came from a local folder, so no download is counted. Chromium, promtool and Squid were absent, and their tests skipped.

| the short suite | first machine | second machine |
| --- | --- | --- |
| before | 1,149 s, 1,192 s | |
| 36 tests of 7 to 85 s each moved to the long suite, and three Python tests at once (`06ec83f`) | 656 s, 803 s | 944 s |
| the same, with three Go packages at once and not two | | 706 s, and a test failed |
| **eleven more moved** | | 902 s |

**So it fits on one machine, and on the other it misses by 2 s.** We had aimed at 780 s. The machines' speed varied by the minute: the linters, whose work is the same
each time, took from 100 to 177 s. The first run kept the cores 79% busy, so running more at once has little left to give. Much of what remains is compiling, which
the simulation does a second time on its patched runtime. No test was changed by its move, and CI runs them all. The whole run of the mutants came after the first move.
One mutant had been caught by a test of the second, and the ledger's own test now catches it.

The test that failed was `TestOldMembershipDoesNotComeBack`. The voters rightly waited, but gave another reason than it expects, since a drained node had
not yet heard who had its vote. The test now waits for that first (`e2c56ec`). Put into the other state on purpose, the voters also refused to serve, and then recovered.

## Checks that checked nothing

Campaigns and workloads now say how often each check applied, and fail if one that the run was meant to show never did. That turned up more:

- A campaign's readers took the number of shards from its first round, and the checker excused a read of a shard that did not exist. Both are gone.
- `TestTwoModelsUnderFaults` is set to abandon one round in six, and in one run of 14 rounds it abandoned none. Other tests do.
- Two of the first three random workloads were refused before they began, since they drew banks that need key holders. They run only on request, so nobody had seen it.

A random workload no longer fails because a fault's moment never came, as long as half of its faults fired.

## Wrong guesses

- We took a small budget for harmless. At 2.5 s on a busy machine it skipped the scenario scripts for some mutants, and an inverted count of acks seemed to survive.
  Guards now get three times the budget. For the same reason a hang counts only if the test is quick without the mutant just afterwards.
- We took the quickest tests for the best ones to try first. The budget then went on other packages' tests, and checks seemed to survive that had a test of
  their own. A package's own tests now come first.
- The first version wrote its report only at the end. It now tries the guards first, and writes the report when it is interrupted too.
