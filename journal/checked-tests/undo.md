# Changed tests: revocations, and two operators

[The verdict](#the-verdict) follows the table.

| test | change | reason |
| --- | --- | --- |
| `TestARevocationThatLeavesNoQuorumNeedsTheFlag` | It is now `a-quorum-that-needs-the-revoked-bank.txtar`, with more steps | Its bug is mended |
| `membership.txtar`, `repeats.txtar`, `whoever-was-put-out-stays-out.txtar`, and the promise case A15 | Their cluster files set `allow_one_operator_to_act_alone` | They list several operators and have one act alone, as federations from before the rule still do. No check changed |
| `training.expectAll` in `client` | It skips the check for exact zeros if the model has whole weights | New tests use it for those too. Its old callers keep the check |
| the last check of a file's metadata in `test_files.py` | Two rounds' files must now differ in `sealedsum.manifest` too | A fetched file names its manifest |
| the oracle of `TestLiars` | It counts the round that a revert abandons as given up | A lying operator invents orders of every kind, and so now reverts. The oracle knew only `abandon` |
| `plans-of-differences.txtar` | The disks are 60 and 80 GB, in place of 52 and 64 | A node keeps two more snapshots, of 4 or 8 GB |
| §X15 of the promises | It now allows a revert by an operator who may act alone | That is the new order. It is weaker for a federation with one operator, or from before the rule. Banks still get only a true sum, so §X2 stands |
| `TestWeakerTermsTakeTwoOperatorsAndEachBanksConsent` | The second operator gives `--allow-minority-quorum` | Its terms have a quorum of three banks of six, which now needs that flag outside a trial |

## The verdict

A model that wrote none of these changes has read them. **The tests are as strict as before. §X15 is weaker, as the table says.**

A federation from before the rule gains an order with which one operator can choose the base, among the retained rounds, until it orders that two are needed. Another revert undoes that while the discarded round is retained.
