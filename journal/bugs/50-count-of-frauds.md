# Bug 50: one operator read a bank's exact count of frauds

Status: partly mended.

## How it showed

Suspending a bank for one round of `Scoring`, or within one call of `quantiles`, showed its rows and its frauds as the
difference of two sums. The trees example and Flower's evaluations had the same hole.

## What caused it

These calls sum unchanged numbers again, and a round could have any quorum of the banks.

## The fix

The first sum of a summed model chooses the banks of all later ones. That is in `_sums.send`, through which
`Statistics`, `Scoring` and both frameworks' metrics all go.

- Each bank keeps the first round on its disk before it sends, and that round's banks once it has them. A bank with no
  such record takes the banks of the latest round.
- A bank that is not among them sends nothing.
- The others sign for a quorum of them all, which nodes and holders enforce. They also refuse if the status shows a
  larger roster, so that no other bank can take an absent one's place.
- In Flower and FLARE a bank answers each step once, so that a server cannot have one bank train on and then ask again.

No operator can now do it alone. **What is left** takes a bank that is not in the first sum, and a node that lies about
the roster's size. That bank can then take an absent one's place, since a claim names a quorum and not the banks. To
mend it, a claim would have to name them, for nodes and key holders to check. That change of the protocol has not been
tried. `test_a_node_cannot_put_a_bank_from_outside_the_first_sum_in_the_place_of_one_inside` shows it, and is expected
to fail.

## The test

The tests with `one_operator`, `false_status` and `abandoned_round` in `python/tests/test_statistics_hold_up.py`, and
those with `differ_by_one_bank` and `evaluated_twice` in `python/tests/frameworks/test_flower_server_is_not_trusted.py`.

## What it cost

A summed model's quorum must be its whole roster, and one absent bank stops its statistics. A change of the banks needs
a new model, or `new_rows=True` at every bank. Each question asks for the status once more.

## The attack

Not attacked yet.
