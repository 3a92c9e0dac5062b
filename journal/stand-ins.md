# Spares stand in for a quiet node

## The problem

Any one failed node added 14 s to a round. Receipts and the publication wait for a shard's three named replicas, and only the mark `down` replaced one.
That mark came after 10 s, because it also copies every retained round, and may let a small cluster do with two disks.
A node that ran for 1 s in every 5 was never marked, since one good probe began the count again. On five nodes, only one node of a slow site could be marked slow.

The floor for a kill is a refused call, one question, one write to the ledger and one copy: about 0.15 s at round trips of 20 ms. Silence adds the time that it takes to believe it.

## The design

**A second, cheap mark.** A *quiet* node leaves the rounds under way, in the transaction that marks it. It keeps its files, no retired round moves, and it still counts when the cluster decides
whether two disks will do. So a wrong mark breaks no promise, and can be set at once. The mark is in the node's record, and not the round's, so the next round is placed without the node.

**One jury decides every mark.** A watcher that misses a node asks the ledger's voters, and each calls that node for itself (`control/jury.go`).

| rule | why |
| --- | --- |
| Most jurors find it away: quiet at once | Two nodes on a bad link see everybody as silent, so a second opinion alone could set the sound side aside |
| Two working nodes have missed it for 2 s: quiet, if three others work | That is a cut. Each side accuses the other, and the first transaction wins, since a quiet node's word no longer counts |
| The question covers up to four nodes of the zone, and then all if those agree | A site leaves and returns in one step |
| Most jurors have found it unfit for `replace_after`: down | As before, but a cut never has a majority |
| It returns after 2 s of health, doubled at each lapse, or at once if it is needed | One that flaps stays out |
| The ledger shows that one replica or zone alone is awaited: quiet, with no jury | It answers calls, so a jury would acquit it (`control/laggards.go`) |

The jury replaced the watch of whole zones, the rule for cuts, the watch of nodes beside a cut, the marking of a site, the check that a judge reaches the voters, the poll before a mark is cleared,
the clearing of a node's own mark, and the search for waiting banks. `Round.CutOff` and three fields of a node's health went with them.

**Busy is not dead** (`control/hearing.go`). Any word in any call counts as life, and only a node that has said nothing for 0.1 s is pinged. It then has 0.2 s, three times the slowest recent answer,
and the time that a spare would need for its sums. The last term is the price of being wrong: a quick round decides in 0.3 s, and the brief's round in about 1.3 s. A refused call needs no wait.

**A bank follows the marks** (`remote/marks.go`). It cannot tell a slow site from its own slow link, and in one run sat on such a site for 15 s after both its nodes had been marked.
It now asks another node for the placement when a piece is late.

## Options

Only the last was built here. The first had been measured as a prototype, and the other verdicts are by argument.

| option | verdict |
| --- | --- |
| Every node watches every other, and one's word is enough, for one round | 1.0 to 2.9 s in the prototype. It cancelled sound calls under load, had no way back, and placed the next round on the dead node |
| A shorter `replace_after` | It copies all retained rounds just when banks wait, and lets three nodes do with two disks |
| Use the mark `slow` | Its way back is by trials, which are not held while the cluster is busy |
| Count the share of failed probes, for a node that flaps | It needs a window of many seconds. The probation gives the same from the first lapse |
| **A mark of its own, and a jury** | Chosen |

## Measurements

These are p99 added waits in seconds, in the struck round of `quick-rounds.toml`. Four cores of a busy machine ran everything, and its host took up to 60% of them. Each figure is one run, and nobody was left out.
The columns are successive states of the main line, so they include other changes, and the machine's load differs. Commit c092c165 took 11 to 16 s for each fault, on an idle machine.

| fault | the mark alone | with quicker elections and short rounds | with retirement, and the witnesses asked sooner |
| --- | --- | --- | --- |
| none | 1.0 to 1.7 | 0.5 | 0.5 |
| the busiest node is killed at the peak | 1.9 | 0.5 | |
| the leader is killed at the close | | 0.7 | |
| a node is paused at the peak | 3.6 | 1.6, 2.0 | 1.0, the leader |
| the leader is paused at the close | | 1.4 | |
| a site is silent from the peak | 3.9 | 2.8, 3.0; the leader's 3.2 | 2.6 |
| the leader's site is silent from the close | | | 2.9 |
| the round after a pause or a silent site | 1.1 to 1.4 | 1.0 to 1.5 | 0.8 to 0.9 |

| a harder case, in the last state | the struck round | the next |
| --- | --- | --- |
| one node is paused, and the leader killed with it | 3.6 | 0.6 |
| a second node is paused 0.8 s into the round, during the first stand-in | 4.3 | 0.8 |
| two sites are cut from each other | 2.7 | 1.2 |
| a node is cut from the others, and banks still reach it | 1.7 | 0.8 |
| a node's disk is full | 1.9 | 0.7 |
| a node runs 3% of the time | 3.6 | 1.3 |

A node that runs for 1 s in every 5 gave rounds of 8 to 9 s, where healthy ones took 8 to 10 s. They had taken 35 to 45 s.
With one site of two nodes in five behind 3 Mbit/s, the first round had taken 311 s. It took 17 and 23 s once both could be marked, and 14 and 9 s once banks followed the marks.

In a traced pause, the jury was asked after 0.25 s, answered 0.41 s later, and the spare had its first copy 0.74 s after the fault.

## Wrong guesses

- **That any problem which a node reports makes it away.** On six real machines, the download of the brief's round filled every link, and put nodes out of touch with the ledger.
  Three were set aside for 2 to 4 s, 6 s into the rush. The logs gave no reason, but that is when a node first reports this problem. It no longer counts, and the log now has the reason.
- **That patience which grows with the answers is enough.** In a test that delays all answers by a second, all at once, every node was marked before any had learnt. A juror now counts a silence only if other nodes answer it meanwhile.
- **That a late replica should be replaced after a fixed time.** The spare is then late for the same reason. So it happens once in a round, and the time follows the best link that has been measured.
  Five nodes with links of 0.25 MB/s still marked one wrongly before that last change, which was not run again.
- **That only shards wait for a node.** Rounds did not retire until the quiet node was down, since it was an archivist of their manifests, and each bank asked about them again.

## What stands in the way

[A later entry](what-a-fault-costs.md) has the times on an idle machine, and the next step for slow sites.

- **A silent site costs 2 s at one close,** because a signer gives two unheard witnesses their full time. That timer is part of the security argument.
- **A slow site costs more than a dead one:** 7 to 14 s once, against 3 s. Trials need about 6 s and two judges, and the rule for laggards waits for a commit first. Signers may wait 2 s for it at later closes too, since it is sometimes heard.
  The next step is to let two nodes whose copies to one zone were overtaken mark it quiet, with no trial.
- **A stalled disk is found after 2 to 3 s,** since only the probe of each second carries that news.
- **Three nodes have no spare.** They wait 10 s for the mark `down`, and for a node that flaps they wait each time, because only that mark may let two disks do.
- **The marks `slow` and `cramped` remain,** with their own rules. `fold/stuck.go` is needed only where there is no spare.
