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

## The guides that nobody had followed

Before the release, a third model followed the remaining guides at commit ed4ec82b. It had read neither the code nor this
journal. It used real processes on two cores of a busy machine, and a model of 5,000 parameters unless another is named.
**No step lost anything or gave a wrong result, and none needed a change to the product.**

| guide | what it ran |
| --- | --- |
| an HSM and your own CA | A bank's key and both authorities' in SoftHSM, under a chain of two RSA certificates. That federation then served for the next four rows |
| certificates and keys | Joining by request and CSV file, a later bank, new private keys, a renewal, a new key after a revocation, new authorities, and an encrypted kit |
| administration, several models | Two operators, the roster, settings, three added models, a reshape and a removal. A node was added and another drained. Plain and encrypted backups, an export, audits and a rehearsal |
| runbook, recovery | A full stop with one of five nodes gone, and then two more gone, with a permit. Then a restore onto five new nodes at other addresses |
| key holders | Four holders were added to that restored federation, and a round published. `dev up --holders 10` |
| monitoring, the audit log | Every path of the admin port, and a real Prometheus with the alert rules. The log's actions and outcomes were compared with the page |
| deployment | HAProxy on one address, and etcd 3.4 as the ledger. Each published a round |
| model files, differences | Folders of a small random GPT-2, as whole weights and as differences. An update from another seed was refused. Nested arrays, `into=`, `each=` and `LazyTensor` |
| pretrained models, other models, statistics, privacy | Each page's Python, and `Scoring` |
| sizing | `plan` gave the number of nodes in every row of the table |
| examples | Trees, fraud, poison and privacy gave about their pages' figures. Flower and FLARE each ran three rounds. Flower took 270 s on those cores, after a first try was ended at 250 s |
| guarantees | The campaign, for 20 s, with no violation |

| what stopped or misled it | the change |
| --- | --- |
| After a recovery that left two of five nodes, the runbook resumed the rounds before it added a node. Every `submit` then failed after a minute. With a third node, the round published with all six updates | The runbook and the page on recovery say so |
| `deal --refound` wanted a request from each new node | The restore's step 2 |
| The first backup was refused, since the folder above it did not exist | The guide says that it must |
| `publish` of a key, `node drain` and `model reshape` only made proposals. Only a table on one page said that they need two operators | Each procedure says so |
| After a revocation, the first operator's `publish` abandoned the open round, which had no receipt. The banks' next `submit` got `round_closed` | The guide says so |
| `cert rotate` was refused without `--ca`, which the guide gave as optional. Readers were missing from those who must pick up new authorities | Steps 1 and 2 |
| The trial of differences refused the weight of 3,000 that the other guides use. An added model of differences needs each bank's consent | The example's flags and comments |
| A new key holder was never told to start, nor the authority to delete `new.pem` | The steps |
| With one IP address for all nodes, the shipped HAProxy file routed nothing | The page says to route on the nodes' names |
| `LazyTensor`'s `read` was not described, `describe` lacked `--kit`, and `HSM_PIN` was never set | Each is given |
| age 1.1, which Debian 12 has, lacks `age-keygen -pq`. Its keys worked | The table says so |
| A rehearsal prints lines that begin with `LOST` | The guide says what they mean |

These messages could be clearer, and were left as they are:

- The first operator's `node drain` says "Proposed: revoke node node-1".
- `model add` prints `NAME` in the command for the banks' consent, although it knows the name.
- `model add --differences --step-bound 0.0005` reports a tolerance of 0.001, although the error is at most half the step bound.
- `plan --differences` can show a smaller upload for a tighter tolerance, since that plan has no room for a flag on each zero, and it does not say so.

**It did not run** systemd, containers or Kubernetes, for which the machine has no engine, nor S3, Grafana or most of the
runbook's alerts. It loaded no public model, because the hub's client crashed on this machine's setting for a timeout.
So `make example-transformers` and `make check-models` did not run.

### The length

Over half of the page on model files was rules for founders, and is now a page of the reference. Nothing was cut.
The 17 guides have about 21,300 words by `wc -w`, from 22,300, and 18,000 without code blocks and table marks.

### Old measurements in the known issues

| the issue said | the later evidence | now |
| --- | --- | --- |
| Receipts wait up to 12 s when a site goes or returns | [20 s, against 15 s with no fault](where-the-time-goes.md#three-sites-again-commit-2a012cfa) | It links to the page of figures |
| Saturated nodes took up to 11 s to publish | [2.5 s after the last receipt, but the last bank had the result 32 s later](where-the-time-goes.md#10000-banks-after-the-collapse-was-mended) | It describes the slow download |
| Two slow nodes cost a billion parameters 90 s | [Slow machines now take half the bytes, and the wait is for the third copy](where-the-time-goes.md#a-billion-parameters-again) | It describes that wait |
| A starved leader delays receipts by 8 to 17 s | None | It stays, marked as an earlier commit's |
| 20,000 seeds have not run again on one commit | [They have](main-path-as-a-whole.md#20000-seeds-of-every-kind), and one stalls | Corrected |

Every other row of the suspected faults and of the gaps in the tests is still open in [the table of verdicts](known-bugs.md), and stays.
