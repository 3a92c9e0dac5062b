# Changed tests: restarts, constants and the first round

A model that wrote none of these changes judged them by reading, and ran none of these tests. They are in `python/tests/frameworks`.

| test | the change | verdict |
| --- | --- | --- |
| `test_every_bank_that_trains_notices_another_start` | At a rate of 0 it wants no refusal, where it wanted all. A rate of 1e-6 is new, and wants all. | **Weaker at a rate of 0**, because the product is: that is the price of [bug 256](../bugs/256-a-common-start-is-refused.md). It is rightly different. The answer of each bank is exact, and the new rate keeps the exception narrow. No test has an idle bank beside banks that train from other starts. |
| The test of a common start with an idle bank | It lost its mark, and asserts in place of raising. | Stricter. |
| The test of a newer pretrained model in a dictionary | It wants a refusal, and the new release after consent. With LoRA it used to want the new release at once. | Rightly different, and stricter: both kinds of model, a trained head or base, an idle round between, and consent that does not hold for a third release. The head is now compared within 1e-4, which only the averaged base needs. |
| `test_a_constant_from_the_initial_file_outlives_a_restart` | The values must be exact, and not within 1e-3. Without the file it wants a refusal, twice, and an untouched model. | Stricter. The old case without the file was expected to fail, and asked for values that the bank did not have. |
| `test_a_constant_survives_a_round_that_has_updates_for_two_bounds` | It lost its mark, and checks a restart too. | Stricter. |
| `test_the_extra_state_of_a_module_is_restored_and_stops_no_restart` | It seeds the head that it never trains. | As strict about the extra state. But the program that it used to be is now refused at a restart, so the change shows a real cost of [bug 253](../bugs/253-a-backbone-that-is-not-marked-frozen.md)'s fix. |
| `test_head.py` | `saved_names` leaves out the marks, and a function has a new name. | As strict. The tensors' own names are still compared exactly, and the count of hashes is unchanged. That count covers only frozen tensors: every save now also hashes the private tensors that have never changed. |

## A reading of the late fixes

The same model read these fixes for a loss, a wrong answer, a leak or a lasting stop. It ran only the case in the first row. The rest is by reading.

| fix | outcome |
| --- | --- |
| [259](../bugs/259-an-operator-shares-a-local-tensor.md) | **A leak, shown on a real cluster.** The check compared exact names, and Python's `Bank.submit` ignores the parts `module` and `_orig_mod`. An operator replaced a local `head.weight` by a shared `module.head.weight`. The bank's next submit sent it with no consent or warning, and the average had its values. The fix is to compare names without those parts. The bug's file has its present state. |
| [255](../bugs/255-a-clipped-constant-is-loaded.md) | A narrow wrong base. A constant was once beyond the bound, the bound is raised, and other banks then truly move it towards the old bound. A bank that has never changed it takes that for a blend, and keeps its own value. It logs a warning. |
| [258](../bugs/258-removing-noise-passes-the-tolerance.md) | The tolerance holds. A narrow stop: FedAdam marks a buffer with a negative spread, under a name that ends like the buffer's. Under a plan without room, that is refused as a negative variance if the buffer has such state and a name like `running_variance`. The refusal names the reshape that ends it. |
| [260](../bugs/260-outdated-local-tensors.md) | It holds for the round that is fetched. An old state folder still gives its old local tensors if the bank was in a later round, and is not in the one that it fetches. |
| 253, 254, 256, 261 | Nothing beyond what their files state. |
| 263 to 266 | Nothing inside the fault model. Hearsay ends with its source's revocation, is bounded by the roster, and outlasts a later handover. A healed node does not hand its hearsay to another that heals, but goes on giving it to signers. |
| `ConfirmEnd` | Nothing beyond the case that [bug 135](../bugs/135-deleted-order-goes-unnoticed.md) states. The order to resume still needs only two nodes' answers, at any size. |
| 268 | Nothing. The turn ends on every path before the answer, and closing a TLS connection ends a write that is blocked. |
| `sealedsum migrate` | No loss, forgery or leak. Old signatures are checked before any new one is made, the file for banks has only the short manifests, and originals are kept before a file is replaced. A bank that forgets `--state-dir` is told that its kit is converted, while its state is not. Running it again with the flag converts that. |
