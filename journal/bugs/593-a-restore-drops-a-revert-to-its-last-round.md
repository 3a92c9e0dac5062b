# Bug 593: a restore drops a revert to the backup's last round

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It is a wrong answer.

**The steps.** The backup ends with round 3. Round 4 is poisoned, and the operators revert to round 3. After a restore, the command said that it had repeated the revert. Updates that were trained from round 4 still got receipts, and the new round named round 3 as its base. To give the revert by hand did nothing either.

**The cause.** The policy took a revert to the latest round for one that changes nothing. After a restore it does change something, since banks may go on from a lost round.

**The fix.** Such a revert is filed whenever rounds after the latest have been lost since the last one, and the next round then takes only updates from that base. The lost rounds are listed as discarded, so training loops drop what they trained on them. The order and the manifest keep their formats: a manifest still has no `reverted_to` if its base is the round before. `fetch --base` now asks for a base that a revert has named by its number. It had failed after a restore at a bank whose last fetch was that very round.

**The test.** `TestRandomRestores`, and `TestRecovery/what-the-operators-last-meant`.

**The cost.** With key holders, an update from a lost round is refused only once it has been sent.

**The attack.** An independent tester of the fixes found two faults.

- With key holders, banks with 0.1.0 refused every round after such a revert, since nodes named the round before as `reverted_to`. Nodes now leave that out there, and go by the lost round that each update names.
- If the backup had no round of a model, its revert was dropped, and the poison returned. No order can name the initial weights, so the restore now waits, and says what to do. The script `a-revert-of-a-model-with-no-round-in-the-backup` tests that.
- A node with 0.1.0 ignores such a revert, and the restore did not say why it waited. It now asks each node whether the revert binds it, and names those to upgrade. The tester's script shows that, and no test in CI does.
