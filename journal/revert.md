# Undoing a bad round

## The problem

In a trial by a model that played a new user, one bank of five sent -8 everywhere, and the ROC area fell from 0.84 to 0.50. `round abandon` refuses a published round, an update from the good round was `stale`,
and the runbook's remedy failed because one honest loop ran on and sent an update from the bad base.

## The options

| option | verdict |
| --- | --- |
| Declare the bad rounds lost, as a restore does | Banks would be told that a published round is `abandoned`, against promise 4, and the chain of manifests would fork |
| Publish a new round whose result is a copy of the good one | Loops would need no change. But that round is no sum of updates that were signed for it, against promise 12 |
| **Keep the chain, and give each round a base beside its previous round** | Chosen. Nothing about publication, forks or audits changes |

The claim did not have to change. It already says how many rounds before this one the bank believes not to have published, which is `R - 1 - base`. In the first round after a revert, nodes require exactly the
reverted base, where they otherwise require a lower bound. So an update from the bad base is refused by every node that checks a receipt, whatever the client does.

**Where the base is written.** The first plan was to make a revert a notice, so that banks would learn of it with the manifest. But a bank never forgets a notice, and a restore can lose a revert. Banks would then
disagree on the base of the next round. The base is therefore in the manifest, as an optional field of the statement's JSON, so that older manifests keep their hashes. Each node works it out from the signed orders.

**The round under way is always abandoned.** Keeping an empty one would save a number. But a node could hold a claim for it from the bad base, and a receipt can commit beside the order. Every other order also applies from
the next round to open.

**A plain `fetch` does not go back.** That would have let old scripts follow a revert unchanged, but promise 5 says that readers never see rounds going backwards. `fetch --base` does it, on a signed order.

**With key holders,** banks name the reverted round in the header of their shares, in the field that names a lost result after a restore. Holders already open no set whose banks differ there.
Without that, lying nodes could show the revert to all banks but one, and give that one a base from which it learns something else.

## Differences

A step cannot be subtracted exactly, and the keepers had only their newest snapshot, which is renewed at half of the retention. So at some moments only one round could be undone.

| option | verdict |
| --- | --- |
| Banks keep their older states | A bank that is new or has lost its disk has none, and each state is as large as the model |
| A pin stops the renewal of the snapshot | Every later round would be kept for ever, and a newcomer would replay them all |
| **Keepers keep the oldest and the newest replaced snapshot whose rounds are retained, and any that a pin names** | Chosen. It costs up to two more snapshots on three nodes, and no traffic |

That choice lost models, and [one rule](what-must-be-kept.md) has since replaced it.

No round expired while the newest snapshot was one of a discarded round. A backup then takes the older one.

A pin first named its snapshot by the round that had pinned it. That was wrong: the first round after a revert pins the same bytes again, under its own number. A pin now has the snapshot's tag.
A tester, which is a model, found that one operator could then spoil a pin by pinning the round first with no snapshot. So a round may have several pins.
Keepers scrub such a snapshot and copy it from each other, a drain waits for that, and backups have it.

## Declines

A decline is a complaint of another kind, under a key of its own. A complaint rewrites the head so that the limit of 16 holds. All banks may decline at once, and each such write would make the receipts in flight fail
their guard, so a decline does not. Its limit of 1,000 can therefore be passed by the calls that are under way.

## Notes

A bank cannot be shown another's signature of its claim, since that covers the digest of the ciphertext, against which it could test a guess. And those signatures expire with their round.
So the note is part of the entry, as the weight is: nodes check the bank's signature, and two of them sign the manifest, which is kept for good. A run of equal notes is written once. A round without notes has the same bytes as before.

## Tests

`client/revert_test.go` plays each case with whole weights and with differences, with and without key holders, and kills a node before or after each of the operator's first nine calls.
`a-revert-outlasts-a-restore.txtar` and `a-restore-with-two-operators.txtar` go through a backup and a restore.

## The poisoned run

`benchmarks/poisoned/run.py` plays the trial on real processes: three nodes, two operators, four honest banks whose programs never stop, and a fifth that sends -8. It uses a real SuperLink with SuperNodes for Flower, and the simulator for FLARE.
It notes each bank's ROC area, on rows that no bank trains on, before the poison, straight after the revert and two rounds later.

- With `kill-nodes`, a node is killed before the proposal, before the approval, after it, and before the next round closes. Each operator's command is also killed, ever later, until it ends by itself.
- With `kill-banks`, every bank's program is killed and started again at those four points.
- With `restore`, the backup is made between the poison and the revert, and every node loses its disk after the revert.

Each row is one run. The area was 0.827 to 0.831 before the poison, and 0.50 at banks that adopted it.

| loop | model | the banks | faults | area at every honest bank, two rounds after each revert |
| --- | --- | --- | --- | --- |
| PyTorch | whole weights | decline | none, `kill-nodes` | 0.827 to 0.828 |
| PyTorch | differences | adopt | `kill-nodes`, `kill-banks` | 0.827 to 0.829 |
| PyTorch | differences | adopt | none, `restore` | 0.825 to 0.828 |
| the Trainer | whole weights | adopt | none, `kill-nodes` | 0.828 to 0.830 |
| the Trainer | differences | decline | `kill-nodes`, `restore` | 0.828, and 0.819 |
| the Trainer | differences | decline | `restore` | 0.825 |
| Flower | whole weights | decline | `kill-nodes`, `restore` | 0.826 to 0.829 |
| FLARE | whole weights | decline | `kill-nodes`, `restore` | 0.825 to 0.829 |
| FLARE | whole weights | adopt | `restore` | 0.826 to 0.827 |
| FLARE | differences | decline | none | 0.828 to 0.829 |

The first runs found two faults, both in a restore.

- **With two operators, the restore never ended.** The one who had proposed the revert had not seen it take effect. So its restore proposed the resume, while the other's proposed the revert, and each waited for the other. A restore now stops at another operator's proposal, and says which order to give.
  To approve it unseen would let one operator slip any order into a restore.
- **With differences, the revert could not be repeated.** The backup had only the newest snapshot, which was of the poisoned model. It now has every snapshot that two nodes keep and whose rounds are retained. That costs up to two more snapshots in a backup.

`a-revert-that-only-one-kit-has-seen.txtar` has both. Straight after a restore the area was 0.78 to 0.80, since banks train on from an update whose round was lost. The script at first failed two of the runs above for that, those of FLARE and the Trainer with both faults. It now judges a restore two rounds later.

## What is open

- There is no revert to the initial weights. Round 0 is no result that a bank can fetch.
- The campaigns give no revert, and in the simulations only a lying operator does, now and then. So it has met few of their random faults.
