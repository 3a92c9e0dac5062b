# Bug 108: a bank that had not yet used a new key refused values within a raised bound

Status: mended.

## How it showed

Seed 216 of [the mixed test](../mixed-changes.md) found it. A bank heard of a rotation, and then submitted to no round under the new key. A reshape
raised the bound from 8 to 64. The command then refused the bank's legal values as `bad_update`.

## What caused it

It is a rest of [bug 27](27-old-limits.md). The client looked for a new shape only if the values did not fit the key that it had before it asked for the round's.
If it had no usable key until then, it did not look at all.

## The fix

The client settles the round's key first. If the values do not fit that key and the shape that it knows, it reads the orders before it refuses them.

## The test

The script `submit-uses-a-bound-raised-after-an-unused-key`, in `cmd/sealedsum/testdata/keys-and-plans`. It failed without the fix.

## What it cost

One more pass over the values, in the first round under a new key.

## The attack

An independent check read the mend, and found no fault. Values that are not finite are still refused without a call if the bank has a usable key, and the upload still checks
the values against its own round's key. Eight new seeds of the mixed test (301 to 308) passed. No other attack was run.
