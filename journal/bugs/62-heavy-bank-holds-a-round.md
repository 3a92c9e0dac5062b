# Bug 62: One heavy bank holds a round open for ever, with no alert

Status: mended.

## How it showed

One bank declared its cap and another stayed away. The round had its quorum, but the heavy bank had too large a portion. It stayed open past its deadline, while the status said that it would close, and no alert fired.

## The cause

Such a round must wait: it may neither drop the receipt nor publish it. Nothing ruled the case out, and the status named it only if every bank was in.

## The fix

- `deal` refuses a roster in which one cap could be too large a portion of a quorum, unless the cluster file has `allow_waiting_for_weight = true`.
  Without that, the genesis has `no_wait_for_weight`, and every order for a cap, a quorum, the terms or a model is held to the same rule.
- After the deadline the status says what the round waits for and what to do, and counts as blocked. `SealedSumRoundDelayed` fires for any round that is open 30 s past its deadline.

## The tests

`TestStatusNamesTheShareThatHoldsARoundPastItsDeadline` in `lab/liar`; `TestARosterThatCouldHoldARoundOpenNeedsTheClusterFileToSaySo`;
`TestNoOrderLetsOneBankHoldARoundOpenUnlessTheDealAllowedIt`; `TestJustThoseRostersAreRefusedThatCouldHoldARoundOpen`; `deploy/monitoring/alerts_test.yml`.

## The cost

Small and uneven federations need the new setting, the example and the documented Harrowgate roster among them. The choice cannot be changed after the deal.

## The attack

An independent check saw the tests of the roster, the orders and the cluster file fail with the rule taken out. It did not do that for the status or the alert.
By reading, the rule finds the lightest quorum for every bank. It found nothing.
