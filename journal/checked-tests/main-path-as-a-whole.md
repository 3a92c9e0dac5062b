# Changed tests: the main path as a whole

These changed with [the review](../main-path-as-a-whole.md).

| test | change | reason |
| --- | --- | --- |
| `client`: `answerWith`, and two interceptors in `mail_test.go` and `resend_test.go` | The lies take turns, and a call that the bank has given up gets none | A bank now asks several nodes at once, and leaves calls that it does not need. Two tests raced, or tried to change an answer that did not exist. Every answer that a bank reads is changed as before |
| `lab/simulation`: every fifth seed | Its nodes ping each other | The others still have only the probes |
| `lab/simulation`: the oracle | It also checks what a replica signs of a saved entry | It is stricter |
| `blobs`: `TestASumWithAPendingEntryShowsNoSavedOne`, from the same review | It became `TestASumWithAPendingEntryCountsOnlyForThoseThatWaitForAMark` | It has one more case |
| `status`: `TestTwoNodesThatAreTooFewToMarkTheRestSayThatTheRoundHasNoThirdDisk`, from the same review | It was removed with its code | Two nodes now mark the rest, which `TestWithAnExternalLedgerTwoNodesMarkFiveThatHaveGoneAndOneMarksNone` checks |

## The verdict

A model that wrote none of these changes has read them. They are as strict as before, or stricter.

No list has one more change: `TestOneOfThousandsAsksSeldomWhileEveryNodeRefusesItsWait` allows 19 calls in place of 14, since the longest pause is now 8 s and not 16.
