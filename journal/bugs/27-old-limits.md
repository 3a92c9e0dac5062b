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

An independent check asked for the limit before the round had opened, and raised it afterwards. Both ways to clip then used the old one, and the update got a receipt.

- **The command** did so if its update came late through a pipe. `Submit` now refuses, as `wrong_key`, values whose norm is the limit that `NormLimit` last gave for their round, if the limit has risen since.
  The same command then works. The script `clip-never-uses-a-limit-that-has-been-raised` failed before.
- **Python's `submit(clip=True, wait=...)`** clipped to the bound first, and then waited for the round. It now waits first, which costs one status when something must be clipped. That the round has opened is one node's word.
  `test_clipping_waits_for_the_bound_that_its_round_opens_with` failed before.

A second check read these further mends, and found no fault. It ran nothing for them. A Go program that clips to `BoundIn` by itself must ask once its round is open.
