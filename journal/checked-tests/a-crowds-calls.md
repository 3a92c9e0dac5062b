# Changed tests: a crowd's calls to the ledger

These changed with [the rule for a crowd](../shared-calls.md#one-call-a-tick). No test was renamed or removed.

| test | change | reason |
| --- | --- | --- |
| `TestOnlyACrowdThatUploadsWaitsToShareItsReads`, `TestACrowdSharesItsTransactions` | Their round has 300 banks. A caller may wait 100 ms, from 50. They allow 30 reads and 14 transactions, from 100 each. One late caller must not wait, where 30 came | A crowd is now a round of over 256 banks, with a tick of 100 ms. The new `TestTheReadsOfAFewBanksWaitForNoTick` shows that 250 callers in a smaller round do not wait |
| `startOwnMember`, for the tests of the shortcut | It waits until gRPC calls the connection ready, before the second read | It failed once on a busy machine. gRPC lets a call through before it changes that state, and the shortcut rightly goes by the state |

## The verdict

A model that wrote none of these changes has read them. The wait that a crowd may have is twice as long, as the new tick is, and the counts are stricter.
One caller a second later shows less than 30 did, but in a round of that size 30 at once are now a crowd by design. The wait for the connection takes no assertion away.
