# Changed tests: the signed list of banks and the mixed test

An independent check compared each with its earlier version. None is weaker in what it asserts.

| test | what changed | verdict |
| --- | --- | --- |
| `TestEveryAverageIsRightThroughMixedChanges` | It has a Python bank, restores, outages, statistics and key holders, and four seeds in place of two. | Stricter. The tolerances and the seven rounds are as before, the first two seeds keep their draws, and the exact average is now a fraction. |
| `TestOneNodeCannotConfirmAFalseRoster` | The field of the status that it forged is gone. A node now strips or swaps the list in the claim. | As strict. A wrong roster is still refused and a right one taken, and the round must now publish too. |
| `test_two_nodes_cannot_put_a_bank_from_outside_the_first_sum_in_the_place_of_one_inside` | It is no longer expected to fail, and its bank no longer leaves out the list. | The old stand-in was wrong for the new code, as it would have had an honest bank sign no list. The assertions are the same. It fails with the checks of nodes and holders taken out. But its nodes are honest, so lying nodes are shown only by `TestHoldersOpenNoSumInWhichAnOutsiderTakesABanksPlace`. |
| `leaves`, in `help_test.go` | It passes over hidden commands. | Sound. Only `state-cipher` is hidden, and no person runs it. |

The same check added one assertion to `test_a_server_chooses_neither_the_apps_count_of_rounds_nor_its_way_to_train`, and took none away.

## Can the mixed test fail by chance?

By reading, no cause was found. Its seeds fix every value and question, its rounds have a deadline of an hour, and it sleeps nowhere. Seeds 301 to 308 passed once each on a busy machine, without the race detector.
`.ci/run` makes the Python environment before the Go tests, and sets `WHOLE_CI`, with which the test fails if Python is missing. Elsewhere it then skips.

## The cells of the metrics

The mend of [bug 118](../bugs/118-metrics-mixed-with-a-question.md) moved the metrics, so `test_a_server_that_mixes_two_steps_shows_no_bank_the_size_of_anothers_test_set` now
looks at their new cells. It still fails if training and evaluation share those. Nobody else has checked that change.
