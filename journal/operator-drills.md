# A newcomer does the operator's drills

A power cut with one dead node used to take 12 commands on four machines, and a restore 25. To check [the new procedures](one-operator.md), a model that had written none of them followed the manual and the commands' own advice, with the programs of 4bc4ae75. It read code only to fix what it found.

Five nodes, a spare and SeaweedFS 4.18 ran on loopback, on three cores of a busy machine. Six banks played rounds of 200,000 new random values throughout, in up to two models at once. A power cut was SIGKILL, so no unsynced write was lost. Neither systemd nor the Helm chart was used.

## Commands

The counts leave out slips and checks, and the starting of nodes after a failure, which a service manager does.

| drill | commands | which |
| --- | --- | --- |
| set up five nodes | 1 for the authority, 2 for each member, and 2 more for each founder | `deal`; `join request`, `join accept`; `init`, `run` |
| a power cut, and one node stays dead | 2 | `status`, and `recover`, which took 10 s and kept every receipt |
| replace that node by the spare | 2, without the authority | `run`, `node drain` |
| a power cut, two nodes stay dead, and the open round is given up | 4 | `recover` twice, `key confirm`, `round resume` |
| back up with a reader's kit, encrypted and pruned, to a folder or S3 | 1, once the key and the bucket exist | `backup` |
| rehearse a restore from S3 | 1 | `restore --rehearse`, in 10 s |
| restore from S3 after the loss of every disk | 3 | `restore`, `key confirm`, `restore` |
| add or remove a model | 1 each | |

The banks got 881 receipts, and checked 878 averages of 172 rounds against NumPy. The worst error was 3.7e-6, with a tolerance of 1e-5. No published round lacked a bank that had a receipt, and no round number had two results. Four receipts were for a round that a restore gave up.

A bank that was revoked after the backup stayed out. A changed cap and the removal of a model were repeated. A second restore, with another operator's kit, went on from round 740,000, above the first one's 370,000.

## Slips that did no harm

- `recover` refused a misspelt node, a live one, too few names, a reader's kit and a first round that was too low.
- `restore` refused a running cluster, the plan in place of the confirmation, another backup than the plan's, and a confirmation that had been used. One that was killed finished when it was run again.
- `backup` refused a missing bucket, a secret key as a recipient, and a forgotten `--encrypt-to`. After three runs with `--keep 1s` were killed, the next backup could be restored.
- Dry runs of the orders, and a "no" on a terminal, left the log of orders as it was. The rehearsal changed no byte of the operator's kit or the authority's folder.
- A removed model's name, and `init` on the spare, were refused.

## What was fixed

| slip | what happened | now |
| --- | --- | --- |
| add a model that the restore had lost | its round 1 opened again, and it stopped ([293](bugs/293-a-lost-model-is-added-again.md)) | refused |
| repeat a finished restore after adding a model | it said that the working cluster "waits for `round resume`" | it leaves that model alone |
| `init` on empty disks, after a founder was drained | `status` advised a `recover`, which answered "there is no node" | both say that the nodes have missed a revocation, and what to do |
| give an order or back up during an outage | a minute's wait, and then only "try again" | it also points to `status` |
| back up with a bank's kit | `unavailable`, and "try again" | `forbidden` |
| `s3:/` for `s3://` | it said that `--out` takes only a local path | it gives the form |
| back up before the first round | "rounds 1 to 0" | it says that none has published |

Two things were left. A restore's plan says after which round all is lost, but not how far the kit has seen the rounds go. And it goes on without a silent node that the operator's kit does not list, such as a spare, and does not say so.
