# Bug 27: After a reshape, `--clip` scales legal updates to the old limit

Status: mended.

## How it showed

An update of norm 290 was clipped to 100 for a round whose limit was 1,000. Values within a new bound were refused on every try.

## The cause

Before it judged values, the client looked for new keys but not for new shapes.

## The fix

`PrepareFor` reads the signed orders, and `Submit` does so before it refuses values. `describe --round` gives the round's own bound and
precision, where it gave the newest.

## The tests

In `cmd/sealedsum/testdata/keys-and-plans`, `clip-uses-the-limit-of-the-round`, `submit-uses-the-bound-of-the-round` and
`a-key-changes-only-what-it-changes`.

## What it cost

`--clip` reads the orders before each upload.

## The attack

Not attacked yet.
