# Changed tests: a crowd's calls to the ledger

These changed with [the rule for a crowd](../shared-calls.md#one-call-a-tick). No test was renamed or removed. Nobody else has checked them yet.

| test | change | reason |
| --- | --- | --- |
| `TestOnlyACrowdThatUploadsWaitsToShareItsReads`, `TestACrowdSharesItsTransactions` | Their round has 300 banks. A caller may wait 100 ms, from 50. They allow 30 reads and 14 transactions, from 100 each. One late caller must not wait, where 30 came | A crowd is now a round of over 256 banks, with a tick of 100 ms. The new `TestTheReadsOfAFewBanksWaitForNoTick` shows that 250 callers in a smaller round do not wait |
| `startOwnMember`, for the tests of the shortcut | It waits until gRPC calls the connection ready, before the second read | It failed once on a busy machine. gRPC lets a call through before it changes that state, and the shortcut rightly goes by the state |
