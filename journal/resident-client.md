# One resident process for each bank in Python

## The problem

Each call of the Python package started the command, which read the kit, built its key's rings, and shook hands with every node. With 30 banks over three near sites, a small round took 1.32 s from Python and 0.86 s from Go.
Trees need hundreds of rounds in a row.

## The options

| option | verdict |
| --- | --- |
| A Go library, called through `ctypes` | Go's runtime does not survive a fork, and data loaders fork. It also needs cgo, and so a wheel for each C library. Judged on paper |
| A process with a protocol of its own, around one `client.Bank` | A prototype was as quick as Go. But it is a second interface, which would lack a step of the first sooner or later. And a `Bank` has one set of options for life, and does not see what another process writes in the state folder |
| **A process that runs the ordinary commands, and lends them what is slow to make** | Built |

Python sends three sockets for each call, and the process runs the same cobra command on them as the shell would. The command opens a new `client.Bank`, which reads the state folder as before.
Only the credentials, the connections and the parsed keys are kept, in `client/link.go`. They are lent to one command at a time, so no command shares anything with another thread's. They are dropped when a hash of the kit's files changes, as it does with a renewed certificate.

| event | what happens |
| --- | --- |
| Ctrl-C, or any exception | Python shuts that call's socket down, and waits for the command to end. Other calls go on. One that has not ended in 10 s has the process killed |
| A fork | The child starts its own process. It never uses or ends the parent's |
| The program is killed | The control socket closes. If a fork keeps it open, the process notices within a second that it has another parent |
| The process is killed | The calls under way get `Unavailable`, and the next starts another |
| The program changes its environment | It gets a new process, since a proxy or a passphrase may have changed |
| The last `Bank` of a kit is dropped | The process ends, in about 20 ms |

A process has 5 MB of its own when it starts, and 19 MB after 30 small rounds. After a large transfer it gives the memory back.
The model now leaves through the socket by which it came, so the pipe for that is gone. Passing sockets has been run only on Linux.

## What it gains

`benchmarks/python_banks/run.py` plays rounds of 60,000 values with 30 banks in Go and 30 in Python, in turns, on one cluster of six nodes.
On an idle machine of 32 cores, with no distance between them, turns of 20 rounds gave:

| banks | the median round of each turn | a bank's processor time in a round |
| --- | --- | --- |
| Go, all in one process | 0.194, 0.177 and 0.196 s | 38 to 50 ms |
| Python, one program and one resident process each | 0.189, 0.207 and 0.251 s | 72 to 89 ms, with the start of the process |

The medians are as 1.07 to 1, and the target is 1.15. The turns' own ratios were 0.97, 1.17 and 1.28. On three cores of a busy machine they had been 1.29, 0.98 and 1.14. The package from before this change was not timed in this way.
A call that only describes the model now takes 1.7 ms in the resident process, and 0.8 ms in Python. A round takes 5.7 ms in Python.
Collecting garbage less often, with `GOGC=400`, took a round in the resident process from 48 and 60 ms to 46 and 49, for three times the memory, and was left out.
That was measured on three cores, and the verdict was wrong for larger machines and rounds. In a job of trees, a profile showed a quarter of the client's time in the collector and the sweeper, since each round makes several times the garbage of the 5 MB that stay alive.
The process now has a ballast of 24 MB that is never touched. Unlike `GOGC`, that costs a fixed amount however large the model is. On 32 cores, ten clients took 60 and 62 processor seconds for 118 rounds, where they had taken 94 to 98.
Those runs were on two machines of one kind, and not in turns. Python's own time was the same on both. The table above is from before this.

A profile then showed a cost that Go's banks paid too. Each fetch parsed every kept receipt, which was 7% of the client's time over the first 80 rounds, and grows until there are 256. It now parses only those whose files have changed.

## The length of the source

Without the trees, the source was to become shorter than the 10,569 lines of commit c092c165. **It has 11,775.** This is where the difference is:

| what | lines |
| --- | --: |
| The guessing at banks that was deleted: `_lockstep`, `_signs`, and parts of `_untrained`, `_tensors`, `_initial`, `_backbone` and `_sharing` | -305 |
| The founder's statement: `_statement` and `_roles` | +156 |
| Optimizers and programs that put their own weights back: `_optimizers`, `_first_steps` and `_live` | +356 |
| Load hooks, extra state and a newcomer's statistics: `_loading` and `_storable` | +148 |
| The loss's real reduction: `_reduction` and `_gradients` | +123 |
| Declining a base, and reverts: `_judge`, `_follower`, `_earlier_heads`, `_head` and `_unmoved` | +363 |
| Splitting `Member` into `_standing` and `_limits`, with `_moves` and `_norm` | +91 |
| The resident client: `_resident` and `_command` | +64 |
| New arguments, records and errors of the public interface, and all else | +210 |

A search for dead code found none. No code is there only for old programs, and two branches read old checkpoints. What Go also has is this:

| in Python | lines | why it stays |
| --- | --: | --- |
| The reader of folders in `_initial.py` | 40 | It takes any subfolder that a tensor names, and the command only those in `modules.json`. Programs rely on that |
| The checks of the bound in `_limits.py` | 35 | They come before the head is saved, so that diverged training cannot replace it |
| The message about the queue in `_progress.py` | 22 | It goes to the program's log if progress is off |

So the target could be met only by deleting checks that each have a test of a wrong model behind them.

## A small sum in a large model

This is not done. With one bank on a busy machine, a sum of two numbers cost this much processor time:

| cells of the model | Python | the client | three nodes | the sum took |
| --: | --: | --: | --: | --: |
| 16,000 | 10 ms | 50 ms | 187 ms | 0.28 s |
| 1,000,000 | 107 ms | 232 ms | 609 ms | 0.95 s |

After the main path was rebuilt, 20 sums in a row on one core of a busy machine gave these means:

| cells of the model | Python | the client | three nodes | the sum took |
| --: | --: | --: | --: | --: |
| 16,000 | 6 ms | 16 ms | 78 ms | 0.10 s |
| 150,000 | 15 ms | 31 ms | 119 ms | 0.17 s |
| 1,000,000 | 54 ms | 103 ms | 312 ms | 0.47 s |

Most of it is at the nodes, which store, fold and sign every ciphertext of the layout. Python's part is the noise in the unused cells, which must stay the same bytes, or a repeated call would not be known again.
The fix is a round that covers only the first ciphertexts. Each bank already signs its question, so the length can be signed with that, and banks that differ would get no totals. It changes claims, folds and manifests.
Until then, keep small sums in a small model.

These designs were worked through against the code later, and none was built:

| design | what stands in its way |
| --- | --- |
| Each bank sends only its first ciphertexts, and the rest count as zeros. This is the right one | A piece's size, a shard's span and the placement all follow from the round's record, which is fixed before any bank has asked. Ingest, folds, checkpoints, results, downloads, backups and the audit would each need a length. Every shard would still need its acks and vouchers |
| The first claim narrows the open round | Nodes keep state by a round's number, and take its key and shards never to change. One bank could also shut out every longer question |
| Each round's banks sign the length of the next | The nodes' part is small, since rounds may already differ in shape. But a long sum then needs a round to announce it, so `Statistics.round` no longer counts calls, and `submit` of a whole layout fails after a short sum. Witnesses would have to check each opening against the manifest before it, or one node could keep the rounds short |
| A small model beside each large one | Banks that ask questions of different lengths would wait in two models, where they now get `MixedQuestions`. Each change of the roster or the quorum would have to be made twice |
