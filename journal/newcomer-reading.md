# Reading the code as a newcomer

There have been two readings. The later one comes first.

## After the protocol was split into packages

Once [the stages](stages.md) had names and [`round` was split](places.md), another reader began from the README and the architecture. They followed
a close, from the deadline to a bank with its aggregate, and a node that dies in mid-round and comes back with an empty disk. A script also looked
up the Go files and names that the documents and comments mention, outside this journal, and found none that had gone. No behaviour was changed.

The diagram of a close, `State.Stage` and `situation.next` could each be read alone. The trouble lay at the ends of both walks.

| what tripped the reader | what was done |
| --- | --- |
| The close ended at the ledger. The bank's half was one sentence, and nothing said who makes the manifest | Four steps were added. Each node builds it |
| The architecture said that "the loops" ask for the stage. Only `relay.Run` and `control.report` do, and the others test the phase | Corrected |
| The diagram left out that several groups must announce their counts before a round can close, and that too heavy a bank keeps it open | Added |
| The recovery began at the restart, so nothing said what the others do meanwhile, or that moved shards do not move back | Added |
| It said that `blobs/repair.go` fetches the lost results. Until a round retires, `fold/result.go` does | A table says who gets each kind of file back |
| Files and the ledger were said to be the whole truth, but two notes are lost with a disk: when the round opened, and what the node vouched for | Both are named, with what their loss costs |
| The glossary lacked phase, stage, key sums, entry, summary, report, statement, archivist, and agreed and running sums | Added |

**Mended afterwards.** `State.Receipts`, `State.Groups` and `DueSum` showed a group that the view lacks as empty. The first two are now private, and
`DueSum` says whether the view knows. The operator's audit moved to `operate`. `record.RulesOf` became `ConditionsOf`, since *rules* is a package,
the relay's `open` became `collectKeySums`, the voters' package `placement` became `electorate`, and the log calls a certificate's owner `owner`.
Twelve simulation seeds with key holders and twelve without gave the same traces before and after.

**Mended last.** The reader also found `newPartialReports` in `control` hard, and that the first model made the machine's parts and lent them to the others.
[Both were changed](stages.md#the-machine-owns-what-the-models-share). Vote, share, open and group had two meanings each, and so had the JSON names `holder` and
`placement`. [Each now has one](places.md#one-word-one-meaning). No newcomer has read the code since.

**Still hard.** The first model's ledger keeps the list of nodes for all, so `view`, `control` and `httpapi` treat it differently.
[The architecture](../docs/architecture.md#several-models) says why for each.

## The first reading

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
