# The manual, tried by a newcomer

[The shorter manual](shorter-manual.md) had been tried only by the model that wrote it. So another model, which had seen
neither the code nor this journal, worked from the README and `docs/` at commit cb4751b6. It had also read the project's
list of promises and of stable commands. It is one reader, and a fast one, so this says little about a person's evening.

## Following a receipt

It wrote down each step and where it expected the code, and only then opened the source.

| step | expected in | found |
| --- | --- | --- |
| check and encrypt | `client.Bank.SubmitFrom`, `bank/spool` | yes |
| send the pieces and the claim | `remote.Cluster.Send` | yes |
| store a piece on two nodes | `ingest/replicate.go` | yes |
| record the receipt | `ingest.Service.Commit`, `rules.State.Commit` | yes |
| the first node notes it | `witness/memory.go` | yes |
| two more nodes confirm it | `remote/receipt.go`, `ingest/confirm.go` | yes |
| the bank stores it | `bank/history`, a guess | yes, but the page left this step out |

The page did not name `client/submit.go`, which calls the bank's steps in order. Its opening diagram used *group*,
*fold*, *checkpoint*, *standby* and *retired* about 2,000 words before the glossary. A list that defines each word has
replaced it.

## Five nodes

Five processes ran on one machine, with kits from real requests and a model of 50,000 parameters. The trial published a
round, killed a node, added another and drained the dead one. It then backed up, destroyed every disk, restored, and
published again. It did not use systemd, containers or several machines. Nothing was lost, and it never needed the
source.

| what stopped or misled it | what got it going | the change |
| --- | --- | --- |
| The manual's operator is `olga`, but the example file names none, so `deal` wanted a request from `operator` | the reference | Step 3 and the example have `[[operator]]` |
| `deal` wanted a `fingerprint` for all ten members. Step 4 only hinted at that, and the example had none | the error | Both say where it goes |
| Step 5 never shows `sealedsumd run`, and the example gives all nodes the same port and data folder | `--help` and the reference | A paragraph in step 5 |
| Step 6 shows one bank, but the example's round needs all four | the status | Step 6 says so |
| Round 2 did not open for ten minutes, and no guide mentioned `round open` | the status and `--help` | Step 3 explains `cadence`, and the page on administration has the command |
| The page on setting up did not say how to replace a node | the runbook | A sentence in "Adding a node" |
| After the restore, banks that had not fetched round 1 got `stale` for `--after 1` | fetching round 1 by its number | The restore's steps say so |

One message misled too. After the restore, a `fetch` with no round waited for a minute, and then began with "the cluster
did not answer in time". The true reason and the remedy came only at the end, in brackets.

## The reference, against the code

A script compared every command and flag in the pages with `--help`, and looked for every quoted name in the source. All
of them exist. The same model then compared the constants behind the timeouts and limits, and the fields of kits, plans,
orders and workloads. It did not derive the cryptographic argument again, or trace each deletion through the code.

- The protocol lacked the order `remove_model`, which matters because unknown fields of an order are refused.
- The kit's page lacked `zones` and `buffer`, and the list of deletions lacked a bank's local tensors.
- The page on workloads called the round time the main figure. It is the added wait.

| words | before | after | after, without code blocks and table marks |
| --- | ---: | ---: | ---: |
| the manual | 32,900 | 33,100 | 27,300 |
| the reference and the page on workloads | 31,000 | 30,200 | 26,200 |

**By `wc -w`, the manual still misses its aim of 30,000.** The trial asked for more words, and not fewer. A search for
similar sentences on different pages found mostly definitions and promises that each page's reader needs. What is left
to cut is limits and recovery steps, so we stopped.
