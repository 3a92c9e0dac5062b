# Changed tests: differences, streaming, starts and constants

A model that wrote none of these changes judged them by reading.

| test | the change | verdict |
| --- | --- | --- |
| `test_first_round.py`, the check of a common start | Real clusters take the place of plain numbers. | Stricter: one changed value, idle banks and a bank outside the round are caught, and the banks are named. The case of ten banks is gone, which an exact check does not need. |
| The same, with `max_lag` | The quick bank signs its start. | Rightly different. It no longer has a first round that signed none. |
| `test_constants_beyond_the_bound.py`, `test_buffers.py`, `test_untrained_model.py` | They want a refusal, and exact values after each way on. Two tests of stand-ins are gone. | Rightly different. No test there now has a round with a stand-in from an earlier version. |
| The buffer beyond the bound | It goes from 100 to 99, and not to 1. | **A little weaker**: a buffer that moves from beyond the bound to within it has no case. |
| `test_near_zero.py`, and the variance in `test_buffers.py` | They want a refusal, and then the same limits with `non_negative=`. | Stricter: the expected failure now passes. |
| `test_constants.py` | It passes `non_negative=()`, and compares with the plain average. | As strict. |
| `test_frozen_model.py`, `test_head.py` | They want a refusal, and exact values after the way on. | Rightly different, and as exact. |
| `test_model_changes.py` | It seeds its head. | As strict. The old program is now refused, which is a cost of bug 253's fix. |
| `model`, `receive`, `sharing`, `ckks`, the fakes of `fetch`, `test_bank.py`, the wiring in `inmemory_test.go` | New signatures. | As strict: the same cases and limits. |
| `test_the_library_reads_what_is_sent` | It reads by ranges of three sizes. | Stricter. |
| `plan_test.go`, `plan.txtar`, `TestMalformedLayouts` | The limit is 2^35. | As strict. One value beyond it is refused. |
| `leak_test.go`, `access_test.go` | New rows. | As strict. |
| `second_formats.py` | It reads past a manifest's bases. | As strict as before, since no byte may be left. It does not check who signed which. |
| The liars' `checkRemoved` | A snapshot may go while one honest node has a whole one. | As strict for all older files. For snapshots it is loose: any age will do, and one copy. |

The changes to `places_test.go`, the daemon's tests and the liars' `servers.go` were not read.

## A trial on the real programs

Each is one run on three nodes. Errors are the largest against float64, with a tolerance of 1e-3.

| model of differences | outcome |
| --- | --- |
| T5-small in shards, from banks in float16 and bfloat16, with at least 10 kills of `submit` and `fetch` | 6.1e-5. What nobody trained kept its bits. |
| ResNet-50 with shared variances | 6.1e-5, and none negative. Some are above 1,024, and a move of one is refused, so they must stay local, as by default. |
| A light bank's least steps in 16-bit types, by `submit` and `SharedBase` | They add up over 8 rounds. |
| Tied tensors under the outer optimizer, 12 rounds | 2.7e-4, and equal. |
| LoRA's zeros at 8 bits | 3.7e-4 at a step bound of 0.002. With a dead column in each block, about 3 in 5 of the other zeros lost their first step. The manual allows that. |
| A late bank, also after it lost its state | Counted once. |
| An abandoned round; newcomers with 1 or 2 retained rounds; one odd base | Under 1e-4, and the same bits at every bank. Three different bases are refused by name. |
| An added model through an expulsion, a new key, a newcomer and a restore | Under 1e-4, and the same bits at banks that had lost their state. |

A reading of the spool, the scratch file, the base's cells and the receiver found no way to use a nonce twice, or to give out a value before the round is verified.
