# The restructuring, and why the code did not shrink

**The problem.** At 6ec6afc `internal/` was 33 folders side by side, with the product and its test rigs mixed. One type had 97 methods
and eight loops. The voters' recovery was not simulated, about 100 timeouts had no owner, and the load generator was linked into the
program that a bank must audit. Groups, signed orders and key holders would all have had to be built on top of that.

## What was done

| change | where the reasons are |
| --- | --- |
| The folders are the bank's side, the node, what they share, administration and the lab. `layers_test.go` keeps the imports pointing one way. | [architecture.md](../docs/architecture.md#the-folders) |
| Each part of a node owns its state and its lock, and one loop looks after the files. | [node-parts](node-parts.md) |
| The lab is a module and a program of its own, with one set of banks, faults and checks. | [one-lab](one-lab.md) |
| A voter's recovery, admission and the client's retries have no sockets, so the simulation runs them. | [ledger-recovery](ledger-recovery.md), [admission](admission.md), [corporate-networks](corporate-networks.md) |
| `client` has its own types and errors, so another module can use it. | `examples/go-bank` |
| Timeouts are multiples of four assumptions in `internal/shared/timing`. A duration that is a policy, such as a certificate's lifetime, stays a plain number. This was later undone. | [plain-lines](plain-lines.md) |
| Names are ordinary words, and comments are whole sentences. | [newcomer-reading](newcomer-reading.md) |

## The size

We aimed at 15% fewer lines outside the tests, which is about 5,800 fewer, and **missed**. The restructuring itself added 772 lines, or 2%.
With the features that came at the same time, the code grew by 57%. These are all lines of Go, Python and assembly, with comments and blank
lines, but without tests and the packages that only tests use.

| area | 6ec6afc | 9c51763 |
| --- | --- | --- |
| the bank's side, in Go | 2,240 | 6,952 |
| the Python package | 1,325 | 2,556 |
| the node, without the voter | 6,705 | 12,488 |
| the voter | 3,397 | 4,179 |
| what both sides share | 6,428 | 11,321 |
| commands and administration | 4,481 | 5,596 |
| the lab | 12,308 | 15,059 |
| examples, benchmarks and releases | 1,601 | 2,116 |
| **all** | **38,485** | **60,267** |
| tests, which are not counted above | 13,852 | 23,825 |

By d59514c later fixes and the simulation of key holders had brought the total to 61,558, which is 60% more than at 6ec6afc.

The next table, up to 9c51763, gives each commit's net lines to its main purpose. Some commits had two, so the split is rough. In particular the rewrite of admission counts as a feature.

| purpose | net lines |
| --- | --- |
| restructuring and renaming | 772 |
| simulating the voters' recovery and admission | 999 |
| mending wrong answers and unbounded memory | 1,863 |
| key holders | 4,095 |
| signed orders, updates and results; new authorities | 3,212 |
| groups, partial sums and the download cache | 2,626 |
| several models, and new shapes | 2,181 |
| slow nodes, slow links and buffers | 1,508 |
| proxies, versions and releases | 1,261 |
| Python jobs that restart, and training | 1,096 |
| admission's tickets and budgets | 1,017 |
| the compact format | 772 |
| the rest | 380 |

Of the large restructuring commits, only the merger of the lab's two tools saved lines (646). Taking the node apart added 375, the client's own types and
simulated retries 659, the split of the voter 148, and the lab's own program 124.

## What we guessed wrong

We took code that was hard to read for code that had too much in it. It was dense instead: its functions were short already, and little was written twice.
What made it easier to read also made it longer, because a package needs a constructor and interfaces, and a sentence is longer than a hint.

A search at the end found little to delete. `deadcode`, `staticcheck`, `unparam` and a count of the uses of every name found four
functions that could go. A search for repeated runs of 60 tokens outside the tests found one pair, of six lines each. One
function of the product had over 60 lines, and was split. To be much smaller, the project would have to drop a feature or a check.

We kept a round's receipts in two lists. `Group.Receipts` is in the order that a checkpoint counts. `State.Receipts` finds a bank's
receipt without a search, which a node needs for every piece. Both point to the same receipts, and `AddReceipt` is the only code that extends them.
