# Changed tests: storage and backups

An independent check went through the tests and oracles that the mends of bugs 10, 15 to 19, 35, 56, 57, 66 and 90 changed.

| what changed | verdict |
| --- | --- |
| The simulation lets a receipted piece go before its round retires (`isSuperseded`) | Sound; see below |
| `TestStatusDoesNotLetTheLastSoundCopyGo` runs `status --reread` | Right. It follows the runbook, and no answer can know of rot without reading. But nothing then held the plain answer to account, and that had [a new fault](../bugs/18-safe-to-take-a-disk-away.md), which now has a test |
| `TestALostManifestStopsNeitherBackupsNorTheRemovalOfADeadNode` revokes the dead node before the drain | Right. The others cannot tell a dead node from a paused one that has the last copy, so the old test asked for a removal that can lose data. The drain says what it waits for |
| The waits in `lab/fault/lost_files_test.go` went from 25, 40 and 45 s to three minutes, and `--retry-for=10s` went | Acceptable. Each bug was a wait without an end, and no promise names those times. The check ran the tests again with 25 s for every wait and with `--retry-for=10s`, and they passed. (The test of bug 19 ran with its fix out, and failed) |
| `TestPiecesDoNotPileUpWhileOneOfThreeNodesIsDead` was deleted without having been run | The check ran it unchanged, and it passed. `TestPiecesOfPublishedRoundsDoNotPileUpWhileOneOfThreeNodesIsDown` has the same fault and the same bound of two rounds, over six rounds instead of eight |
| `TestCiphertextIsKeptUntilItsRoundPublishes` became `...Retires`, and two tests of the client's outbox followed | Right. The old test demanded bug 15. The new one wants the ciphertext kept, and then exactly that round's gone |
| The test with a node down runs 15 rounds instead of 4 | Stricter |
| `restore.txtar` wants `latest_published` absent instead of 0, and the lost round has values of its own | Right. The old lines demanded bugs 90 and 54 |

## The rule on deleting pieces

The old rule was that a receipted piece stays until its round retires. The new one also lets it go if the round has published and the same disk keeps a sum that includes it.
The oracle works out that sum's bytes itself, counts only a file that is durable, and wants two signers. That sum is itself needed until the round retires, and may go only for a later one.
So after each deletion the same disk can still give the update, and the rule still proves that no deletion loses one.

Two things are weaker, and neither is a promise. A disk has the update in one form fewer, so rot in its sum and in its result is no longer made up for by pieces. And rot that the node could not yet
know of is excused, as it already was for sums. The oracle does not ask whether the two signers are still in good standing. After publication that does not matter, since a result is copied by its hash.
Before publication it does, and the simulation missed that: see [bug 16](../bugs/16-revocation-voids-partial-sums.md).

The check ran the planted bugs of `TestPlantedBugsAreCaught` after its own mends. All were caught, among them "pieces go without their sum", "early sweep", "superseded too early" and "damaged sum supersedes".
