# Bug 237: A stale update got a receipt when `--after` was left out

Status: fixed.

## How it showed

A review of the defaults had `--after 0` refuse an update as stale, and then ran the same command without the flag. It got a receipt and no warning. The README's examples left the flag out.

## The cause

Only the flag could name a base, and the bank forgot what it had been told. A call with no base also left no note of its claim.

## The fix

After round 1, the command and Python refuse an update that names no base, unless the caller says that it has none. That breaks scripts which gave neither. See [the base of an update](../named-base.md).

## The tests

`cmd/sealedsum/testdata/named-base.txtar`, the last two tests of `python/tests/test_files.py`, `TestValuesKeepTheLatestBaseThatWasNamedForThem` and `TestAClaimWithNoBaseBarsEarlierRoundsButNotForGood`.
