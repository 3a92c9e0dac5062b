# Bug 293: A model that a restore has lost can be added again under its name

Status: partly fixed.

**How it showed.** In [a drill](../operator-drills.md), the model `loans` was added after the backup, and published round 1. After the restore, `model add loans` was accepted, against the manual, and round 1 opened a second time. Banks told the nodes of the old round 2, so the model stopped with "the ledger has lost writes". The first model went on.

Nothing was published twice. But banks that had not seen the old model could have published a second round 1 under that name. It would have had another key, since a model's key is named after its order.

| option | why, or why not |
| --- | --- |
| the restore removes the name | `model remove` deletes. A later restore from a newer backup would repeat that order on a model that it has brought back |
| a new order that only bars the name | covers every operator's kit, but the banks and key holders of 51b61273 could not read the chain after such a restore |
| **`model add` refuses a name that the kit has seen and the chain lacks** | needs no new order, and also covers `sealedsumd restore` and `recover --first-round` |

**The fix** is the last, and the only one that was built. **The limit:** a kit that never saw the model can still add it. The model then stops as above, and `model remove` ends it.

**The test** is `a-restore-in-three-commands.txtar`.

## A kit that never saw the model

The restore's plan now names the lost models, and the authority's confirmation carries them into the order to resume. `model add` looks there, with any kit. `what-only-another-kit-knows.txtar` tests that.
It costs an optional field in the confirmation, so programs from before protocol 16 could not check such an order. If neither kit saw the model, or there was no plan, only banks know of it, and the bug stands.

`TestAModelThatOnlyALostKitSawIsNotAddedAgain` is expected to fail, for that case.
