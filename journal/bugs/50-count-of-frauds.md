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
- The others sign for a quorum of them all, which nodes and holders enforce. They also refuse unless two nodes say
  that the open round's roster is just those banks, so that no other can take an absent one's place (`client/sums.go`).
- In Flower and FLARE a bank answers each step once, so that a server cannot have one bank train on and then ask again.

No one operator or node can now do it, even with a bank's help. **What is left** takes a bank that is not in the first
sum, and two nodes that lie about the roster. Key holders should withstand that, and do not, since a claim names a
quorum and not the banks. To mend it, a claim would have to name them, for nodes and key holders to check. That change
of the protocol has not been tried.
`test_two_nodes_cannot_put_a_bank_from_outside_the_first_sum_in_the_place_of_one_inside` is expected to fail. It stands
in for the two nodes by leaving out the question that they would answer falsely.

## The test

The tests with `one_operator`, `false_status` and `abandoned_round` in `python/tests/test_statistics_hold_up.py`, and
those with `differ_by_one_bank` and `evaluated_twice` in `python/tests/frameworks/test_flower_server_is_not_trusted.py`.

## What it cost

A summed model's quorum must be its whole roster, and one absent bank stops its statistics. A change of the banks needs
a new model, or `new_rows=True` at every bank. Each question makes up to four more calls. The status has a new field,
`roster_digest`.

## The attack

An independent check found that the first fix compared only the roster's **size**, by one node's word. So one operator
needed no lying node: it suspended the victim, left a bank from outside the first sum on the roster, and that bank read
the victim's count of 58. The check also ran before the round had opened, and a node that was starting could make it
fail for no reason (both by reading).

Two nodes now confirm the roster's names once the round is open. The tests are
`test_one_operator_cannot_put_a_bank_from_outside_the_first_sum_in_the_place_of_one_inside` and
`TestOneNodeCannotConfirmAFalseRoster`. Both were seen to fail without that. A second check read this further mend, and found no fault. It ran nothing for it.
