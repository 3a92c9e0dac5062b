# Bug 438: One node names an old round as the latest

Status: fixed for `fetch` and `audit`. The status is still one node's word.

**Who found it.** `SECURITY.md` admitted it. It is K8 in the list of known bugs.

**How it showed.** With round 2 published, a node answered `/v1/latest` with round 1, or with `not_published`. A bank that had not seen round 2 passed that on.

**The cause.** It asked one node.

**The fix.** [Two nodes must name the same round](../two-words.md). A node refuses to name one while the ledger denies the last that it saw published.

**What is left.** `latest_published` in the status comes from one node, since the status must work when only one answers. A training loop that is misled by it trains from an old base, and its update is refused as `stale`.

**The tests** are `TestOneNodeCannotPassOffAnOlderRoundAsTheLatest` and `TestNodesDoNotRepeatAHeadThatWasSetBack`.

**The cost** is one more call in a fetch of the latest round.

`TestOneNodeCannotSetBackTheLatestRoundInABanksStatus` is expected to fail, for the status.
