# Bug 91: one operator finds a bank's number by lowering a summed model's bound

Status: partly mended.

## How it showed

[The seventh attack](../seventh-attack.md) stated it, and left it. With a bound of 123,456,789, a bank that had that
number got its receipt, and one with 1 more dropped out, which the operator sees. That is against promise 12.

## What caused it

A summed model's bound needs no bank's consent, down to 2^24, and whether a bank can take part depends on its numbers.

## The fix

`Statistics`, `Scoring` and the frameworks' metrics send only digits below 2^24, which every plan takes.

**What is left:** a program that submits larger numbers itself, from Python, Go or the command. The mend is to have
banks consent to a smaller bound, as they do in an averaged model. A roster that grows would then need that consent too.
It has not been tried.

## The test

The two tests that begin with `test_a_lower_bound` in `python/tests/test_statistics_hold_up.py`. The second is expected
to fail.

## What it cost

A whole number takes two cells, so a model holds half as large a question. For numbers above 2^24, banks learn a carry.

## The attack

Not attacked yet.
