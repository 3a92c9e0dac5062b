# Bug 553: Three faults of the wait for a third log

Status: open.

An independent tester found these on real processes, in an attack on [the third log](../third-log.md). There was no time to try a fix.

**The word is refused if the spare saw one entry more.** On four nodes, with a slow disk at the third voter, `--missed-nothing` was refused in 2 runs of 11, and only `--first-round` was left. Only receipts wait for the third log, and the node without a vote notes every commit. It could note the last entry that it has signed for instead. `TestASpareThatSawOneMoreEntryCostsNoRound` is expected to fail.

**A cut between two sites holds receipts for 20 s.** On four nodes they took 20 to 22 s, against 0.2 to 0.4 s before. Three nodes show it if the cut is between the leader and a voter. A cut marks nobody down, so the replica waits its whole patience, and does so again after 20 s with no receipt. The spare could ask the leader how far the logs are. The wait stays, since the loss that it prevents is worse. There is no test.

**A false word can pass although the kit knows better.** A node names only its highest round of any model. So with an added model that was further on, the kit did not notice a missed round of the first, and that round opened again. Nodes should name each model's round. There is no test.
