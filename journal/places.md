# A place for each part of the protocol

**The problem.** One package, `round`, held everything that is pure: the ids, the formats, the operators' orders, placement and the rules.
It had grown to about 5,300 lines without its tests, and 43 packages imported it. Whoever audited a bank's program met the whole state
machine of the nodes there, and could not tell from the imports that a bank never runs it. `remote.Cluster` had the same fault: the type
with which a bank uploads could also drain a node. An independent reading found both, and found that "holder" meant five things.

**What we chose.** The package is split by who needs it, and imports point up this table. No behaviour and no format changed.

| package | what it has | lines | packages that import it |
| --- | --- | --- | --- |
| `shared/round` | the words: ids, keys, terms, shards, the ledger's round, node and head | 790 | 48 |
| `shared/record` | what banks and nodes sign, and its encoding | 1,340 | 27 |
| `shared/policy` | the genesis, the orders, and what they add up to | 1,500 | 21 |
| `node/place` | which nodes hold what | 280 | 4 |
| `node/rules` | `State`, `Change` and every rule | 1,720 | 17 |

Lines are rounded and leave out tests. Operators' calls are now functions of `admin/operate`. `layers_test.go` fails if `client`,
`internal/bank` or the key holder comes to depend on `rules`, `place` or `operate`.

**The options.** Only the chosen layout was built. The others were set aside by reading the references.

- *Call the smallest package `protocol`.* But `round.Number` reads well, and keeping the name left most uses as they were.
- *Put `Round` and `Head` with the rules.* A genesis may carry a restored past, and an operator reads a snapshot, so both types travel in kits and
  answers. They stay in `round` as plain data. Their methods that decide something became functions, such as `place.ReplaceUnfit` and `rules.Restore`.
- *Have `record` import `policy`.* Then `Policy.CheckReceipt` could not stay a method, and the policy would have to export its history of keys and terms.
  The other way round, only revocations and places in the chain of orders had to go down to `round`, and the decoder stays private to `record`.
- *Call it `placement`.* The voters had a package of that name, now `electorate`, and many variables have it too.

**The words.** A *holder* is a key holder. A certificate has an *owner*, a buffer has *users*, and a partial sum has *signers*. The number 2 was
`AcksNeeded` in all its jobs. It is now also `VouchersNeeded` and `ActiveReplicas`, and a `ReplicaSet` has `Active`, `Standby` and `MakeStandby`.
`Round.Placement` is `ResultReplicas`, and a bank's `RoundInfo.Placement` is `PieceReplicas`. Only a manifest has a `Statement`.

**How.** Other changes were still under way, so the move was a throwaway program over Go's type checker, which could be run again on any commit.
It rewrote the planted bugs too, and stopped to name any whose text it could not find.

**What it cost, and what is left.**

- The five packages have about 300 lines more than the one had, most of them imports. About 30 private names had to be exported.
- `State` still has 87 methods of its own. The split made the rules easier to leave unread, and no smaller.
- Most tests of `policy` and `record` need a whole state, and so live with the scenarios in `rules`.
- `Audit` at first stayed in `remote`, because it shares a download's private parts. It is now `operate.Audit`, on top of `DownloadTogether`.
  `Log` stays, since banks read the operators' orders too.
- Names in JSON did not change at first, so `archived_among`, `placement` and an expiry's `holder` kept their old words until the step below.
- The `sealedsum` command serves banks and operators both, so it links `operate` and, to size a cluster, `place`.

## One word, one meaning

Four words were left with two meanings each, and the glossary merely said so. The formats were about to be fixed by a release, so this was
the last cheap moment to mend them. Each word kept the meaning that its field would not give up. Older entries of this journal use the old words.

| word | keeps | its other meaning is now |
| --- | --- | --- |
| vote | Raft's | a key holder's *pledge*, also on its disk and in what it signs |
| open | a round that takes updates | to *unmask* a closed round, as secure aggregation calls that step. A sealed share is *unsealed* |
| share | Shamir's | a bank's *portion* of the weight, a model's *quota* of the disk, and `Round.BytesAt` a node |
| group | the banks that a few nodes serve | a workload's *cohort* |

*Unlock* was set aside because kits are locked with a passphrase, and *commitment* because a node has one to what it vouched for.
The JSON names now follow the Go names, and `holder/rules.go` is `answers.go`. One spelling remains: a workload file still writes `[[group]]`,
so that existing workloads, and the comparisons with older commits that use them, still run.
The everyday verbs remain too: models *share* a disk, and a program *opens* a file. So does the lab's `--share`, for the banks that one generator plays.
