# Bug 438: One node names an old round as the latest

Status: fixed for `fetch` and `audit`. The status is still one node's word.

**Who found it.** `SECURITY.md` admitted it. It is K8 in the list of known bugs.

**How it showed.** With round 2 published, a node answered `/v1/latest` with round 1, or with `not_published`. A bank that had not seen round 2 passed that on.

**The cause.** It asked one node.

**The fix.** [Two nodes must name the same round](../two-words.md). A node refuses to name one while the ledger denies the last that it saw published.

**What is left.** `latest_published` in the status comes from one node, since the status must work when only one answers. A training loop that is misled by it trains from an old base, and its update is refused as `stale`.

**The tests** are `TestOneNodeCannotPassOffAnOlderRoundAsTheLatest` and `TestNodesDoNotRepeatAHeadThatWasSetBack`.

**The cost** is one more call in a fetch of the latest round.

**Two attempts at the status** had it ask two nodes for the latest round, as `fetch` does. Neither was kept.

- If no two agree in time, it keeps the first node's word. That stops a plain lie. But a liar that also sets the ledger's head back silences the honest nodes, and its word stands.
- If no two agree, it fails. That stops both. But there is then no status while the head is forged or only one node answers, which is when an operator needs it (§N107). The round could be left out of such a status, but programs take 0 to mean that none has published.

`TestOneNodeCannotSetBackTheLatestRoundInABanksStatus` has that liar, and is expected to fail.
