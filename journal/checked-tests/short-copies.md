# Changed tests: a bank's copy of a manifest

Somebody who did not write that mend of [bug 15](../bugs/15-result-lost-though-banks-could-mend-it.md) has checked the tests that it changed, by reading and by running them.

| test | the change | verdict |
| --- | --- | --- |
| `retireAndLose`, which the tests of lost rounds share | It also requires the full manifest. | Stricter. Without that, one bank's copy could pass the tests that are about receipts. Its banks still have their ciphertext, so it missed [bug 182](../bugs/182-short-copy-starves-the-full-manifest.md). |
| `TestBanksMendALostRoundWhoseVouchersOnlyABankHas` | It is no longer expected to fail. | Stricter. Its steps are the same. |
| `ConnectThrough` | It follows a field's new name. | As strict. |
