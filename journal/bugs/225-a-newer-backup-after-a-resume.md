# Bug 225: Banks refuse the rounds that a second restore brings back

Status: fixed, at the price of a promise.

## How it showed

An independent tester of the operator's tools restored a backup with round 1, resumed, and played a round. Then it restored a newer backup, with rounds 1 to 3.
No command objected. Banks that had fetched the round in between got `abandoned` for rounds 2 and 3, and other banks fetched them. No sum was wrong, and the cluster kept the rounds.

## The cause

A resume is an operator's signed word that the rounds after the backup's latest are lost, and a bank keeps that for good. Nothing told the operator that this is final.

## The fix

`round resume` notes in the operator's state folder which rounds the resumes of a model have given up. It refuses a cluster whose latest round is among those.
The operator restores a backup that agrees with the earlier resume. As there may be none left, `--despite-lost-rounds` goes on all the same. A note that cannot be read or written gives only a warning.
The guide now says that a resume is final.

## What that left

Those banks still refuse those rounds after `--despite-lost-rounds`, or after a resume with a kit that has no such note, such as another operator's.

We did not try at first to have banks take a round back. A bank leaves lost rounds out when it checks that all its rounds lie on one chain, so that would change the check against forks.
It would also turn `abandoned`, which banks act on, into an answer that can be withdrawn.

## The tests

The script `a-backup-with-rounds-that-were-given-up` in `TestResume` fails without the fix, and goes on both from a backup taken after the first resume and with the flag.
In the tester's case the second resume is now refused. Its check that every bank can fetch round 3 still fails. The script `a-round-that-another-operator-gave-up` failed until the last fix below, since the bank answered `abandoned`.

## What it cost

Two more calls in `round resume`, a flag, and a small file for each model, `lost-rounds-MODEL`. No existing format has changed.

## The attack

An independent check ran the tester's case again, and these on the real programs. It found no fault.

- One backup is restored twice with no refusal. A newer one is then refused only for the added model, whose round had been given up. The flag works there, and so does an override afterwards.
- A note that is empty, cut short, changed or random gives a warning, and is written anew. A note that cannot be written gives a warning. A read-only kit keeps its note in `--state-dir`.

Whoever repeats a resume that needed the flag needs it again, until a new round has published.

The Python tests that restore, override or renew still pass. So do the campaign's restore and override, and eleven such cases of `lab/promises`. Its random runs found no violation in four overrides with a first round and two restores.

## Another operator's kit

The authority now notes each restore that it permits, and refuses another operator's plan from a round that one of them gave up. An earlier plan does not count if one of its nodes still has the same empty disk.
`TestNoOtherOperatorGoesOnFromARoundThatWasGivenUp` tests that. It costs one small file, `permitted`.
`sealedsumd restore` and `recover` have no plan, so the authority does not learn what they give up.

## Banks take the round back

A bank now passes over a resume once a later one has gone on from a round that it gave up (`Notices.IsLost`). So all banks agree with the cluster again, however it was restored. A bank that is asked for a round which it holds for lost first reads the orders, since no manifest names the later resume until a round has published.

The check against forks loses nothing: the later resume gives up every round of the cluster in between, so a bank still has one chain. The price is that `abandoned` can be withdrawn, by a second restore only. The refusals above stay for that reason.

So the promise that a restore is final (§N123) is weaker than it was. After a second restore from a round that the first gave up, banks must either refuse a round that others fetch, which is this bug, or take it back.
To keep both promises, that restore would have to be refused always. The only backup that is left could then be useless, and `sealedsumd restore` and `recover` would need a plan too. That was not tried.

The script now passes, and `TestWhichRoundsSeveralRestoresLeaveLost` has five series of three restores. One run each on real processes passed with key holders, and with a model of differences.

## Every loss has a plan

`sealedsumd restore` is gone, and a recovery that gives up rounds now has [a plan that the authority permits](../permits.md). So the authority notes both, and refuses another operator's plan from a round that either gave up.
`TestNoOtherOperatorGoesOnFromARoundThatARecoveryGaveUp` tests that. A plan that was made while no node answered names no latest round. The authority takes it to have given up any round before its first, until a plan for the same recovery says more.
So another operator's restore from an older backup then needs the flag, even if that backup is the right one. `TestAPlanThatNamesNoLatestRoundMayHaveGivenUpAny` tests that. What the flag does is [a limit](../limits.md#e-a-restore-knows-only-what-it-is-given).
