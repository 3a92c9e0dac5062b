# Changed tests: witnesses and overrides

These tests changed with the later mends of bugs [1](../bugs/01-revoked-node-replaces-the-ledger.md), [6](../bugs/06-override-loses-writes.md) and [7](../bugs/07-evidence-of-a-loss.md).
Somebody who did not write the changes has read them.

| test | change | verdict |
| --- | --- | --- |
| `TestANodeThatHearsOnlyARevokedOneAnswersNothingFromItsLedger` | No longer a known bug. | Stricter: it also wants the reason, a second empty disk, and the true round in the end. |
| `TestAnOverrideBesideASilentlyOldDiskLosesNothing` | It wanted round 1 published, and now wants a wait and then `abandoned`. | The old wish could not be met, since no disk has that round. Round 1 still may not open again. |
| `TestARemovedNodeCannotReplaceTheLedger` | The node waits, where it was misled and then recovered. | Stricter, with the same last assertions. |
| `TestTwoNodesThatLostARevocationDoNotPassOnTheThiefsLedger` | Old disks in place of empty ones. | Needed, since empty ones are no longer misled. As strict. |
| `TestWhomANodeThatStartsBelieves` | The cases with a lone witness are gone. | That mechanism is deleted. Every other case is kept. |
| `TestWhichShownRevocationsANodeBelieves` | Asks `HasNode` and `WereKept`. | As strict, with one more assertion. |
| The overrides in `lab/fault` and `voter` | Given on every node, some with `--disks-are-current`. | Only the command changed. A gone node without a vote still needs no flag in `TestRestartOfAllWhileANodeIsMissing`. |
| The voters' simulation | Nodes greet, all survivors are told, and there are two new disasters. | No limit changed. Only the thief's own ledger is exempt from the checks of history, and any honest node that follows it fails the seed. But it left out two old disks, and an old one beside an empty one, on an argument that was wrong. They are in now. |

## Changed by this check, and not yet checked by another

- `TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger` is no longer a known bug. It wants the wait, no answer, and then the true round.
- The tests that need misled nodes now give them disks from before the fourth node was added, since those of before are no longer misled. Their assertions are the same.
  `TestTheTrueLedgerOutlivesAThiefsThatHasTheRevocationToo` now also fails if the log is replaced without a word.
- The planted bug "an empty disk is a witness" is now "any node is a witness", since that line of the rule covers starting nodes too.
- The planted bug "a log with few voters excuses the other nodes" is now planted in two places. The rule for witnesses waits for those nodes too, so taking out one of the two harms nothing in the simulation.
- The operator of `lab/promises` now tells every node that asks for an override, and listens again after one that only named the nodes that are gone. No check changed.
