# Changed tests: chains of orders that differ

Somebody who did not write the [comparison of chains](../bugs/135-deleted-order-goes-unnoticed.md#asking-on-and-comparing-chains) read and ran the one test that it changed.

| test | the change | verdict |
| --- | --- | --- |
| `TestNodesThatMissAnOrderSayNothingOfKeysOrOrders` | It stops all the nodes and starts them together. It used to restart one at a time, and wait until each was ready. | As strict. The forgery, the limits and the assertions are the same, and all came after the last restart. They still want the words "is gone", which the new wait does not say, so that cannot pass for the old refusal. The old steps wanted a node ready beside one with other orders, which is what the fix forbids. |
