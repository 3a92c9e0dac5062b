# Bug 553: Three faults of the wait for a third log

Status: fixed, since [all of four nodes vote](../four-voters.md), and [the voter in the middle leads](../third-log.md#the-voter-in-the-middle-leads). What is left is [a limit](../limits.md#a-a-third-disk-cannot-be-waited-for-on-three-nodes).
`TestTheFourthNodeHasALogOfAllThatItHasNoted` now passes. The text below is from before that.

An independent tester found these on real processes, in an attack on [the third log](../third-log.md).

## The word is refused if the spare saw one entry more

On four nodes, with a slow disk at the third voter, `--missed-nothing` was refused in 2 runs of 11, and only `--first-round` was left. Only receipts wait for the third log, and the node without a vote notes every commit. `TestTheFourthNodeHasALogOfAllThatItHasNoted` is expected to fail. It shows the cause. An earlier one wanted the word taken against that note, which would be unsafe.

Two fixes were weighed, and neither was built:

- **Take the word all the same.** That helps if the missing entries are a publication or a mark. If one is a receipt that no bank has taken yet, the spare has witnessed it and stops the round, so the loss stays. And the spare's evidence against a false word would be thrown away.
- **Keep the spare as a learner.** It would then hold every entry that it has seen, and its log would be taken. That mends every case, but changes how votes move. There was no time for it.

## A cut between two sites holds receipts for 20 s, again and again

On four nodes they took 20 to 22 s, against 0.2 to 0.4 s before. Three nodes show it if the cut is between the leader and a voter. A cut marks nobody down, so the replica waits its whole patience. It forgot that after 20 s with no receipt, and waited anew.

A replica now watches the revision that it missed until the log has it. So a cut costs one wait, which stays, since a log that is only slow looks the same. A log that is back is waited for at once. The three receipts of the tester's script now took 23.2, 0.2 and 2.4 s on a busy machine, so it still fails on the first. `TestALogThatIsCutOffCostsOneWaitUntilItIsBack` is the test. The watch costs four looks a second while a log is behind.

## A false word passes although the kit knows better

A node named only its highest round of any model. So with an added model that was further on, the kit did not notice a missed round of the first, and that round opened again.

Nodes now name each model's round, in one more optional field. The script `a-false-word-with-two-models` failed before.
