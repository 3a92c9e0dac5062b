# The tests that changed with the Python package's fixes

An independent check compared each with its older form, by reading.

| test | change | verdict |
| --- | --- | --- |
| `clustertest.Submit` | each round's values differ by 1e-30 | Right. The old helper sent an abandoned round's values again, which is bug 54. No limit changed. |
| `TestAFetchedRoundDeletesOnlyTheRecordsThatItHasOvertaken` | a fetch deletes no offers | Right, since a restore may lose a fetched round. A new test shows that offers are still bounded. |
| `TestWithHoldersTheSameValuesGoToOnlyOneSum` | a round that has not opened says so | As strict. The old refusal is still demanded, of nodes that hide the manifest. |
| `TestALagDoesNotLetAnUpdateFollowOneThatGotNoReceipt` | the second update is nearly the same, not equal | Stricter. Only the claims can now refuse it. |
| `restore.txtar` | a lost round has values of its own | Stricter. Sending those again must give `terms`. |
| the generated liars' banks | train on, also without key holders | Right. It mirrors the Python loop, and the oracle lost nothing. |
| the planted bug "no belief" | also switches the offers off | Fair, since two defences now cover that case. It no longer shows that the belief alone is needed. |
| `test_an_exchange_survives_a_timeout_and_an_abandoned_round` | the bank trains on | Right, and the average is still checked. |
| `test_flower.py` | queries are refused, and an error's words are in the log | Stricter. |
| `test_a_late_bank_gets_the_answer_and_sends_its_own_nowhere_else` | passes `new_rows=True` | As strict. Without it the late bank sends nothing, and the client's refusal would go untested. |
| `test_mistakes_are_refused_before_anything_is_sent` | 40,002 cells | Follows the new format. |

The reports' own tests were read only in their present form. One is weak on a slow machine: in
`test_with_max_lag_one_node_cannot_have_banks_send_their_updates_again_without_the_victim` a round can close at its
deadline without a bank, and the test then passes without showing anything.

## Changed by the check itself

Nobody else has checked these yet.

- The two tests of bug 50 that suspend a bank had a deadline of a minute, by which all four banks had to be in. It is now an
  hour, and the round still closes once they are. The suspended bank now gets `Forbidden`, and the others `Terms` as before.
- The test of bug 55 that suspends a bank now waits for the round to open first. It could otherwise pass by chance, which
  fails the suite.
- The tests of what was left of bugs 50 and 91 now pass, and are no longer marked. Each demands more than it did. The bank
  in the first lies only to Python, which no longer reads the roster there, so `TestOneNodeCannotConfirmAFalseRoster` has the
  node that really lies.
- `benchmarks/flower` keeps each port bound until the run ends. Ray needed no change: its servers bind port 0 themselves.
