# Bug 98: after a rotation to a larger bound, Python clipped legal values to the old one

Status: mended.

## How it showed

[The mixed test](../mixed-changes.md) found it in 6 of its first 24 seeds. A new key raised the bound from 8 to 64. In the first round under
that key, a bank with `clip=True` clipped its values to 8 and got a receipt, so an average was 1.63 for -11.95. Its log said that it had clipped.

Reading the code then showed three more effects. Without `clip`, the loops refused legal values. With it, they kept a last update that
was clipped to the old bound. And if the key had a lower bound, `clip=True` raised `BadUpdate` and did not clip.

## What caused it

[Bug 27](27-old-limits.md) was mended for new shapes, and not for new keys. `describe --refresh --round` read the orders, but did not pick
up the round's key. `BoundIn` gave the least bound of the keys that might be in use, even for a round whose key the bank knew.

## The fix

`describe --refresh --round` settles the round's key, as an upload does, and `BoundIn` gives that key's bound. `submit(clip=True)` also asks
for the round's bound after the client has refused its values. If an update is beyond the limits that a loop last heard of, it asks for those of the
open round and the next, and checks and keeps the update by the wider. The client still holds the update to its own round's.

## The tests

`test_clipping_uses_the_bound_of_a_new_key` and `test_the_loop_sends_and_keeps_values_within_the_bound_of_a_new_key`, in
`python/tests/test_bank.py`. All four cases failed without the fix.

## What it cost

A loop runs three more commands for each update that is beyond the limits that it last heard of. With `clip=True`, an update that is refused for
another reason, such as its weight, is tried a second time.

## The attack

An independent check read the mend, and found no fault. The second try of `clip=True` goes to the same round, so no update reaches two sums. A key that a bank lacks, or
a round that is over, does not make `describe` fail. Eight new seeds of the mixed test (301 to 308) passed. No other attack was run.
