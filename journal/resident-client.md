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

The figures follow.

A profile then showed a cost that Go's banks paid too. Each fetch parsed every kept receipt, which was 7% of the client's time over the first 80 rounds, and grows until there are 256. It now parses only those whose files have changed.

## A small sum in a large model

This is not done. With one bank on a busy machine, a sum of two numbers cost this much processor time:

| cells of the model | Python | the client | three nodes | the sum took |
| --: | --: | --: | --: | --: |
| 16,000 | 10 ms | 50 ms | 187 ms | 0.28 s |
| 1,000,000 | 107 ms | 232 ms | 609 ms | 0.95 s |

Most of it is at the nodes, which store, fold and sign every ciphertext of the layout. Python's part is the noise in the unused cells, which must stay the same bytes, or a repeated call would not be known again.
The fix is a round that covers only the first ciphertexts. Each bank already signs its question, so the length can be signed with that, and banks that differ would get no totals. It changes claims, folds and manifests.
Until then, keep small sums in a small model.
