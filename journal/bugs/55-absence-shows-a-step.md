# Bug 55: leaving a bank out of one round shows its step to the other banks

Status: open.

## How it showed

With the examples' model, ten banks and key holders, an operator suspended one bank for a round. Three published
averages then showed 99.8% of its step. Training on after an abandoned round showed 99.5%. The documents had said 44%
and 46%, from another model early in its training.

## What caused it

Let `T(r)` be the total of the weighted steps in round `r`, which every bank can work out from two averages. As training
settles the base hardly moves, so each bank takes nearly the same step as in the round before. If one bank is in round
`r` and not in `r+1`, then `T(r) - T(r+1)` is its step, plus the small change in the others'.

## The fix

There is none. The documents now give the true figures, and the README says what protects a bank today: a quorum of all
the banks, which each has accepted as its terms, or differential privacy.

## Why no fix is left

The argument has four steps.

1. Promises 2, 3 and 8 have a round publish the updates that have receipts, once those are a quorum, and say whose they
   are. The consortium's quorum is 240 of 300 so that banks may be late. So two rounds whose sets differ by one bank
   must both be able to publish, and that needs no liar.
2. Promise 6 gives every bank both averages to within 1e-3, and by default far closer.
3. The values are the banks' own, and may be anything within the bound. Take a run in which all others repeat their
   step. Any system that keeps 1 and 2 then gives every bank the missing bank's weighted step, to within the tolerance
   times the total weight. An ideal trusted party would do the same, so no change of the cryptography or of the nodes
   can help.
4. So a fix must give up step 1, 2 or 3.

These were considered:

- **Noise in each bank's update** gives up step 2, unless the program asks for it. In a simulation in plaintext, noise
  of three times the step's size over the root of twice the quorum brought the best guess from over 97% down to 9%. But
  the average is then no longer that of the banks' values, and repeated exclusions average the noise away. Differential
  privacy is the form of this that a bank can choose.
- **Noise within the tolerance** keeps promise 6. But it hides only steps below the tolerance times the number of banks,
  and noise of that size swamps the average step of fine training. A larger step stays in view, so the promise would
  still be broken.
- **Fixed groups of banks that enter whole or not at all** hide a bank within its group. But a receipted update is then
  dropped because another bank is late, against promise 2.
- **Publishing only if the set is the same as the last, or differs by many banks,** has to drop receipted updates too,
  or to wait for an absent bank although there is a quorum. Nor is it enough: sets that differ by many can still be
  combined over several rounds to leave one bank.
- **Hiding who is in a round** is against promise 3, and an operator knows whom it has suspended.
- **Refusing an update that is near the bank's last** gives up step 3, and stops training just when it converges. No
  bank can know whether its own change is large enough to hide another's step.
- **A quorum of all the banks** gives up step 1, and is exact. A federation can choose it today. Statistics do so always
  (bug 50), since their numbers repeat by design.

## The test

Both tests in `python/tests/frameworks/test_absence_exposes_nobody.py`, which are expected to fail.

## What it cost

Nothing.

## The attack

An independent check went through the argument, and agrees with it. Step 3 holds for any system, since it uses only
what is published. The check thought of four more ways, none of which adds noise to a bank's values:

- **A fresh public weight for each bank in each round**, so that the others' steps do not cancel. In a simulation in
  plaintext, with ten banks whose steps vary by 2%, this was worse: 30 rounds gave enough equations to show 99% of
  *every* bank's step, with nobody absent.
- **A secret random factor on each step.** In the same simulation, ten exclusions showed 52% of the step and a hundred
  96%. It also gives up step 2.
- **Putting an absent bank's last update in again.** That update is then in two sums, against promise 2 (not run).
- **Two operators for a suspension.** Lateness, or one node, does the same (not run).

It corrected the README's advice. A quorum of the whole roster protects a bank only if no other bank has a kit, since an
operator could otherwise swap that one in, as in [bug 50](50-count-of-frauds.md).
