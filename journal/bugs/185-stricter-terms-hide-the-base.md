# Bug 185: After stricter terms, a bank could not fetch the latest base

Status: closed. What is left is a limit: only the bank can consent to a round that is weaker than its terms.

## How it showed

An independent tester of the clients found it. The banks ran `terms accept` with a higher quorum, and the operator raised the quorum. Every earlier round
was then refused with `terms`, even one that the bank had taken part in and fetched. No training loop could start again, so the rounds stopped.

## The cause

`fetch` held every round to the terms that the kit has now.

## The fix

A bank also passes a round to which it has already agreed. Either it has accepted that very manifest, or the manifest has its update and keeps to
the terms that it signed for that round. It notes those in its state folder, before it signs.

Any other weaker round is still refused, as [the guarantees](../../docs/guarantees.md) promise. So a bank that neither took part in the latest round nor fetched it, or has lost its state folder,
must consent to that round: it accepts the old terms, fetches once, and accepts the new ones again. The rounds wait for that if their quorum needs the bank.
The client cannot do that by itself, since it has only the nodes' word for whether a round published before the bank changed its terms.
[The guide](../../docs/administration.md#terms) now gives the order of commands that avoids it.

## The tests

`TestStricterTermsLeaveABankTheRoundsThatItHasAgreedTo`, in `client`, fails without the fix. It also shows that a later weak round is refused, and that the consent above works.

`test_a_bank_that_missed_the_last_round_takes_it_only_with_consent`, in `python/tests/frameworks/test_stricter_terms.py`, shows what is left, and the way on.

## What it cost

A bank writes one more small file for each round that it signs for, and keeps 256.

## The attack

An independent check ran the tester's case again, and the loops went on. It then tried to get a weak round past stricter terms on real nodes, with and without key holders.
Each of these was refused: a round for which the bank came too late, one that it had refused at `submit`, one that it had only crossed along the chain, and the next round.
So was a round with the same number in another model, which was tried without holders only. No lying node was run. By reading, one gains nothing: only a fetch that passes every check notes a manifest,
only the bank's own signing notes terms, and the terms and the list of banks are in the manifest that two nodes vouch for.

The check changed the status to partly mended. A bank that missed the latest round still stops the rounds that need it, until somebody acts, and advice in a guide is no fix.

**Having `terms accept` fetch the latest round first would not mend it.** That was tried by hand on a real cluster: the bank fetched round 1, and then accepted the stricter terms. It could still fetch round 1.
But the open round keeps the old terms, so the bank refuses to join it. Once that round had published without the bank, its `fetch` failed with `terms` as before.
To pass that round too, the bank would have to accept a weaker round that published after it changed its terms, which the guarantees rule out. So the change was not built.
