# Reading the code as a newcomer

**The problem.** Those who write code cannot tell which of its names and comments make sense only to them. So someone who had written none
of it started from [architecture.md](../docs/architecture.md), and followed one update from `client.Bank.Submit` to `Fetch`, then a node with an empty disk, and then a
restarted voter. It was a reading of the main files on those paths, and not a review for bugs. No behaviour was changed.

**What went well.** Every file that the walk of an update named was there and did what it said. The rules in `round/rules.go` and the
package comments of `voter` and `recovery` could be read without anything else.

**What tripped the reader**

| | what was done |
| --- | --- |
| There was no walk of a recovery, only one paragraph about files, and nothing about voters | Two walks were added |
| The code relies on words that the glossary lacked: claim, consent, head, genesis, ticket, shrink, retired | Added |
| `checkTerms` checked a key and a weight, and not the *terms* of the glossary | `checkKeyAndWeight` |
| `Fold.Add` did not add a piece to a sum. It only cached it | `CachePiece` |
| `Piece.Ticket` was a number, while a ticket is a signed string | `QueuePlace` |
| `control`'s `commit` wrote a local file, among many commits to the ledger | `extendCommitment` |
| `found`, twice, was the verb "to found", and read as the result of a search | `prepareFounder`, `writeFirstLog` |
| `voter.SetAdmission` had nothing to do with package `admission` | `SetPeerCheck` |
| `explain`, `tag`, `guideVoter`, `uncovered` and `unheard` said nothing until their code had been read | Renamed |
| Four comments in `ingest` and `httpapi` still described three copies of each piece | Corrected |
| `replica.step` was the hardest function. It turns on `held` and `due`, which are counts of receipts, and nothing said so | A comment says so |
| The recovery machine is a chain of callbacks, so its usual paths had to be traced by hand. It was also puzzling that a healthy quorum is an "obstacle" | Both are now in comments |
| Many comments gave a conclusion without its reason, such as "The ciphertext is durable here before the receipt makes it matter" | Written out, along these paths only |

**Left as it is**, because the change would touch many packages or the stored formats, for little gain:

- *Share* means a bank's part of the weight, a share of a key, a node's part of a round, and a second user of a buffer.
- *Pulse* is both an interim HTTP answer and a test write to the disk. A *group* of banks in a workload is not a group of the cluster.
- `Round.Placement` is where the *results* are, and `Round.Groups` is where the pieces are. In a `RoundInfo` for a bank, `Placement` is the latter.
- `AcksNeeded` is the number 2 wherever two replicas must agree, and in one place the index of the standby.
- In `fold`, `r` is a replica and the round is `record`. Elsewhere `r` is the round.
- Many `if` statements begin with an assignment that has nothing to do with their condition. It saves a line, and is easy to miss.

Most of these were mended later: see [places](places.md) and [plain-lines](plain-lines.md).
