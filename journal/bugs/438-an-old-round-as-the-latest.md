# Bug 438: One node names an old round as the latest

Status: fixed.

**Who found it.** `SECURITY.md` admitted it. It is K8 in the list of known bugs.

**How it showed.** With round 2 published, a node answered `/v1/latest` with round 1, or with `not_published`. A bank that had not seen round 2 passed that on.

**The cause.** It asked one node.

**The fix.** [Two nodes must name the same round](../two-words.md). A node refuses to name one while the ledger denies the last that it saw published.

**The tests** are `TestOneNodeCannotPassOffAnOlderRoundAsTheLatest` and `TestNodesDoNotRepeatAHeadThatWasSetBack`.

**The cost** is one more call in a fetch of the latest round.

**Two attempts at the status** had it ask two nodes for the latest round, as `fetch` does. Neither was kept.

- If no two agree in time, it keeps the first node's word. That stops a plain lie. But a liar that also sets the ledger's head back silences the honest nodes, and its word stands.
- If no two agree, it fails. That stops both. But there is then no status while the head is forged or only one node answers, which is when an operator needs it (§N107). The round could be left out of such a status, but programs take 0 to mean that none has published.

**The fix of the status** gives each caller the attempt that suits it. A bank's program acts on the round, so its status fails unless two nodes name one, and the error quotes what the one node says is wrong. An operator's waits 4 s for that, and then marks the round as unconfirmed.
If the two name another round than the status, it is read again, so that its other fields fit. That there is no latest round after a restore takes two nodes too, or a liar could say that instead.

To count the status's own node as the first of the two would save a call. But an honest node's status repeats a forged head, and only `/v1/latest` holds the head against what that node has seen.

A status now costs two more small calls, which are made together. The rounds of added models in the first model's status, and `--watch`, are still one node's word. `status --model` confirms one.
The tests are `TestOneNodeCannotSetBackTheLatestRoundInABanksStatus`, `TestABanksStatusHasTheTrueLatestRoundWhateverOneNodeSays` and `TestAStatusDoesNotPassOnALatestRoundThatWasSetBack`.
