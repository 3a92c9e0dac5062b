# Plain lines and plain numbers

**The problem.** We had aimed at [fewer lines](structure.md), and got denser ones. An independent reading found that functions were short
partly because their lines were long, and that many an `if` began with an assignment that was easy to miss. It also found that
"every timeout is a multiple of four assumptions" had become a pretence: `timing.RoundTrip * 14 / 5` was a tuned 700 ms in disguise.

**What changed.** No behaviour and no value did.

| | before | after |
| --- | --- | --- |
| lines of Go over 120 columns, outside the tests and the lab | 550 | 2 |
| the same, everywhere | 1,384 | 5 |
| lines that multiply or divide one of `timing`'s constants by a number | 80 | 13 |

A tab counts as one column. The five lines that remain are raw strings and a field's tag. About 420 statements, 190 of them outside the
tests and the lab, moved out of the head of an `if` or a `switch`. That head may still declare what its condition tests, or assign the error that it tests.

A timeout is now a formula only where it must outlast another, or end before one. About thirty comments name the entry of the journal that has a measurement.
Most of those entries measure a mechanism with its timeouts in place, and do not compare one value with another. **The other timeouts are choices,
and nobody has measured them.**

Some more words got one meaning, beside [those of the protocol](places.md). A *pulse* is a node's interim answer to a waiting bank, and the disk's test write is a probe.
A *meter* is a bank's budget at a node. A buffer is *retained*, not shared. In `speed`, `file` and `standard` are `history` and `passMark`.

**How.** A throwaway program broke each line at its outermost construct, and moved a declaration out of an `if` only where no later
statement could see the difference. We read much of its output for the product, and gave names by hand to some twenty expressions that no break made readable.
Its output for the tests and the lab was only sampled. The checks that `make mutate` counts as guards were the same before and after.

**What is left.** No linter enforces the width. *Share* and *group* kept more than one meaning until [a later step](places.md#one-word-one-meaning).
