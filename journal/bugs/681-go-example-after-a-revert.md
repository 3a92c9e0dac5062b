# Bug 681: the Go program that banks are told to copy is stuck after a revert

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. `examples/go-bank` took the discarded round for its base, and was refused as `stale` every time.

**The cause.** It fetched the latest round, which never goes backwards.

**The fix.** It calls `FetchBase`.

**The test.** `TestExampleRunsFromAnotherModule` runs it again after a revert.

**The cost.** One call for the status.
