# Bug 237: A stale update got a receipt when `--after` was left out

Status: mended where a base can be known. A fresh file with no metadata and no `--after` is still taken on its caller's word, with a warning.

## How it showed

A review of the defaults had `--after 0` refuse an update as stale, and then ran the same command without the flag. It got a receipt and no warning. The README's examples left the flag out.

## The cause

Only the flag could name a base, and the bank forgot what it had been told. A call with no base also left no note of its claim.

## The fix

See [the base of an update](../named-base.md).

## The tests

`cmd/sealedsum/testdata/named-base.txtar`, the last two tests of `python/tests/test_files.py`, `TestValuesKeepTheLatestBaseThatWasNamedForThem` and `TestAClaimWithNoBaseBarsEarlierRoundsButNotForGood`.
