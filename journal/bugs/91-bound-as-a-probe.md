# Bug 91: one operator finds a bank's number by lowering a summed model's bound

Status: mended.

## How it showed

[The seventh attack](../seventh-attack.md) stated it, and left it. With a bound of 123,456,789, a bank that had that
number got its receipt, and one with 1 more dropped out, which the operator sees. That is against promise 12.

## What caused it

A summed model's bound needs no bank's consent, down to 2^24, and whether a bank can take part depends on its numbers.

## The fix

`Statistics`, `Scoring` and the frameworks' metrics send only digits below 2^24, which every plan takes.

For a program that submits numbers itself, the client keeps the model's first bound, or the one that the caller names
with `--bound`. It refuses a round with a smaller bound whatever the numbers are, and holds the numbers to its own bound
in a round with a larger one. So no new shape makes a bank's taking part depend on its numbers.

A bank with a number beyond its own bound still stays out, and that can be seen. The operator who adds a model chooses
the first bound, once, and a bank can read it before it uses the model.

## The test

The two tests that begin with `test_a_lower_bound` in `python/tests/test_statistics_hold_up.py`.

## What it cost

A whole number takes two cells, so a model holds half as large a question. For numbers above 2^24, banks learn a carry.
After a new shape with a smaller bound, a program that submits numbers itself stops until it names a bound.

## The attack

An independent check read the digits of `Statistics` and found no number that depends on the bound. It ran the case that
had been left open, saw it fail, and added the bank's own bound. Raising a bound would have been a probe as well (by
reading), and the same mend covers it. A second check read this further mend, and found no fault. It ran nothing for it.
