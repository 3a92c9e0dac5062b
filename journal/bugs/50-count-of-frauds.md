# Bug 50: one operator read a bank's exact count of frauds

Status: mended.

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
- The others sign the hash of those banks' names, `among`, into their claims. An honest node takes such a claim, folds it
  or vouches for it only if the signed orders give the round just that roster, and a quorum of them all
  (`Policy.CheckReceipt`). An audit counts the signature only for a manifest with just those banks.
- With key holders, the header of the shares has the same hash. A holder pledges for no other set (`checkSet`), whatever
  the nodes say.
- In Flower and FLARE a bank answers each step once, so that a server cannot have one bank train on and then ask again.

With key holders, no number of lying nodes can put another bank in the sum. Without them, two lying nodes can still make
any sum, and one node and one bank can read any upload: [SECURITY.md](../../SECURITY.md) has those limits.

## The test

The tests with `one_operator`, `false_status` and `abandoned_round` in `python/tests/test_statistics_hold_up.py`, and
those with `differ_by_one_bank` and `evaluated_twice` in `python/tests/frameworks/test_flower_server_is_not_trusted.py`.

In Go, `TestHoldersOpenNoSumInWhichAnOutsiderTakesABanksPlace` plays nodes that all lie: it takes real clients' shares to
real holders. `TestOneNodeCannotConfirmAFalseRoster`, `TestASumAmongSomeBanksNeedsThemAll` and
`TestANodeTakesNoSharesForOtherBanksThanTheClaimNames` show the nodes' checks, and
`TestAnAuditTakesNoSignatureForOtherBanks` the audit's. The first four failed with their checks taken out.
`test_two_nodes_cannot_put_a_bank_from_outside_the_first_sum_in_the_place_of_one_inside` was expected to fail, and now
passes. It stood in for the two nodes by leaving out a question to them, which no bank asks any more. So it now has key
holders and a false status, and leaves the rest to the first of those Go tests.

## What it cost

A summed model's quorum must be its whole roster, and one absent bank stops its statistics. A change of the banks needs
a new model, or `new_rows=True` at every bank. Claims, receipts and the shares' headers have a new optional
field, `among`, of 32 bytes; those without it are as before. A node goes through the roster each time it checks such a
receipt. A round with the wrong roster is refused only after the pieces have been sent.

## The attack

An independent check found that the first fix compared only the roster's **size**, by one node's word. So one operator
needed no lying node: it suspended the victim, left a bank from outside the first sum on the roster, and that bank read
the victim's count of 58. The check also ran before the round had opened, and a node that was starting could make it
fail for no reason (both by reading).

Two nodes then confirmed the roster's names once the round is open. The tests are
`test_one_operator_cannot_put_a_bank_from_outside_the_first_sum_in_the_place_of_one_inside` and
`TestOneNodeCannotConfirmAFalseRoster`. Both were seen to fail without that. A second check read this further mend, and found no fault. It ran nothing for it.

That left two lying nodes, which key holders should withstand. The signed list has replaced the question to two nodes.

A third check attacked the signed list, and it held.

- **Run:** a claim whose `among` is moved into the flag of the largest portion's byte, by a node or by a bank that signs it so, is refused, and the round still publishes.
  The trees example stops with `Terms` when an operator suspends a bank after its first sum. With the checks taken out, the audit's test failed, and so did the Python test of two nodes.
- **By reading:** lying nodes cannot give banks a false list for the first sum, since the holders sign their sums for that list. A later change of the roster does not undo a receipt.

It found another route, and ran it. **A Flower server had one bank evaluate while the others trained.** Both steps used the same cells, and the weights of training are public.
So any bank that read the mixed totals had the exact size of that bank's test set. Training now has the even cells and evaluation the odd ones, and each puts noise in the other's.
A metric so takes 14 cells, and not 7. `test_a_server_that_mixes_two_steps_shows_no_bank_the_size_of_anothers_test_set` failed without that.

A fourth check attacked that mend. By reading, training and evaluation hide each other. But both still shared their cells with every other question, and a test showed a bank's metrics
that way. That is [bug 118](118-metrics-mixed-with-a-question.md).
