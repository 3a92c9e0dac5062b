# Changed tests: seals, and asking witnesses again

These tests changed with the third mends of bugs [1](../bugs/01-revoked-node-replaces-the-ledger.md) and [104](../bugs/104-two-overrides-at-once.md).
Somebody who did not write the changes has read them.

| test | change | verdict |
| --- | --- | --- |
| `TestFourVotersFromBeforeAnOverrideWaitForTheFifth` | All three nodes that are left are stopped and told, where it was only the voter. | The old steps were wrong. The runbook already said to tell each node that is left, and the two that were not told saw just what a revoked voter's override shows. It is as strict about the four old voters: no assertion or limit changed, and the same nodes are down when they start. But see below. |
| `TestANodeThatRanOnWhileCutOffAnswersNothingFromTheThiefsLedger` | Taken out, because it timed out. | Not allowed. It is back. |
| `TestTheTrueLedgerOutlivesAForgedOneThatShowsNoOverride` | No longer a known bug, and wants the seal's message. | As strict about the log. |
| `stealLedger` in `lab/fault` | Waits until each node that stays has a seal. | It leaves out the time before the first seal, in which the bug is open. That now has a known-bug test. |
| `TestTheTrueLedgerDoesNotGiveWayToMisledNodes` | Its nodes are given witnesses. | Needed, or every override would be refused for lack of them, and not for its sources. |
| The stand-in for revocations in `voter` | Passes on what it was shown. | So does the real one now. |

The first of these also showed, by the way, that nodes which keep running follow an override that they were not told of. They now wait if the gone nodes could have revoked the one that overrides.
That is a cost of the mend, and bug 1's file has it.

## Changed by this check

- `TestANodeThatRanOnWhileCutOffAnswersNothingFromTheThiefsLedger` has a cut that loses what it holds. Otherwise the revocation could arrive late, and the node rightly never said the words that the test waited for.
  Every assertion and limit is kept, and it now also fails if the revocation arrives.
- The stand-in for revocations dates that of `s` an hour ahead, where it was later than any time. No case has a different outcome.

A further check has read both changes.

- The cut-off test is as strict. A revocation that arrives late keeps the node from the very state that the test is about, so losing it makes the case harder, and the test now fails if it does arrive.
  Only the calls between that node and its peers are lost, and only in this test. It passed two more runs with `-race`.
- The stand-in is as strict. Every date that the earlier cases ask about is now or before, so `s` still counts as revoked afterwards.

That check also looked for chance in the new tests. `TestARunningVoterTakesNoEntriesFromALogThatLacksItsSeal` showed its bug in 17 runs of 17 with `-race`, twelve of them four at a time on one core.
`TestAWatchTakesNothingFromALedgerThatIsNotAdmitted` wanted the refused watch's error, which etcd's client offers for only 250 ms before it closes the channel. A closed channel now counts as an end too.
It still fails if the answer is taken, or if the watch goes on. [Another check](last-mends.md) agrees.
