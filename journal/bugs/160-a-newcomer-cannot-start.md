# Bug 160: A bank that replaces an expelled one cannot start by itself, if the quorum needs it

Status: a limit, with a way out.

## How it showed

An independent tester found it. A bank was expelled, the key was rotated, and a new bank was enrolled, with a quorum of all the banks. The newcomer's training loop waited for a round under the new key, and that round waited for the newcomer. Nothing named a way out. No data is lost, and no answer is wrong.

## The cause

The latest base is under the old key. A newcomer gets only the newest key, on purpose: the old one would open every earlier round. A training loop has no other source for its base.

## The fix

There is none: the rounds stop until people act. The error and [the guide](../../docs/credentials.md#a-bank-that-joins-later) now give a way out that needs no old key. Another bank hands the newcomer the base, and the newcomer trains from it for one round.
With FedAdam, `SharedBase` wanted to fetch that round itself, for Adam's state. It now takes the file as `handed=`, and works the step and the state out from that.

Two other ways were turned down. Giving every newcomer the old key shows it all the earlier rounds. Having it submit a placeholder puts a known update in the sum, so the quorum hides one bank fewer.
So was having a bank seal that one base to the newcomer by itself. The newcomer cannot check it against the round without the old key, so that bank would choose what it trains from.
And a new key is how a federation keeps earlier results from a newcomer, so people should decide to hand one over. A quorum that is below the number of banks avoids the stop.

## The tests

Both are in `python/tests/frameworks/test_newcomer.py`. `test_a_newcomer_is_told_how_to_get_a_base_that_it_may_not_read` shows the limit. `test_a_newcomer_starts_from_a_base_that_another_bank_hands_it` takes the way out, with key holders and without.
`test_a_newcomer_can_be_handed_the_base_of_fedadam` compares the next round with Adam's formulas.

## What it cost

Nothing.

## The attack

An independent check followed the guide's three steps on real processes, each of the newcomer's programs in a process of its own, while three other banks' loops waited. Three rounds published, and the newcomer ended with the last one's base.
That was with a shared secret. Both tests give the expected outcome. FedAdam was not tried.

A later tester found that `handed=` left noise in variances and constants. `test_a_handed_base_has_its_noise_removed` covers the fix.
