# Bug 38: An outage makes a good update a `bad_update`

Status: mended.

## How it showed

A bank that had not heard of a new shape, and could not ask, was told that its file was bad. So was one with values within a new bound, if
the cluster took more than two seconds.

## The cause

The command dropped the error of its question, and the client gave up its own after two seconds.

## The fix

Both wait as long as any other call, and return the outage. Only NaN and infinity, which no shape takes, are refused without asking.

## The tests

In `cmd/sealedsum/testdata/keys-and-plans`, `an-outage-makes-no-update-bad`.

## What it cost

An update that really is wrong waits out an outage before it is refused.

## The attack

By reading only: a file of another layout, values beyond the bound, and a layout that the caller has not seen. Each asks the cluster before it is refused. Nothing was found.
