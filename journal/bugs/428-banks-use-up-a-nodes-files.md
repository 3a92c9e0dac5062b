# Bug 428: Honest banks use up a node's file descriptors

Status: fixed.

An independent tester of overload found it (stress 5).

With 1,024 open files and 1,000 banks, nodes exited. Connections may now take only half of the limit, and the longest idle one makes way for a new one.

No node exited then, but a round took over 90 s. At a full port each new connection ended the handshake of an earlier one, and those banks came back within a second.
So a handshake now has a second's grace, and idle connections go first. While three quarters of the places are in use, a newcomer is turned away before its handshake, and pauses for up to 8 s.

The tester's script then passed twice. In the first run, before that pause was added, the worst round took 53 s on four busy cores. The test is `TestAFullPortClosesAnIdleConnectionAndSparesAHandshake`.

Each bank that waits for the result holds a connection. So the nodes together still need about three open files for each bank.

## Sound files were called damaged

In [the final check](../earlier-final-check.md#on-the-final-code), on a busy machine, nodes reported a sound file as damaged 110 times, each for "too many open files". `Load` took every error but a missing file for damage.

A read now has four outcomes (`durable.OutcomeOf`): present, absent, damaged and unknown. Only bytes that were read and fail their check are damaged. An unknown outcome has two kinds:

- The disk refused the read. The file is logged as unreadable, counts as a failed read, and is written again from another copy, as before.
- The process ran out of open files or memory (`durable.IsShortage`). That changes nothing that is known of the file or the disk.

The same mistake was in these places:

| place | what a shortage did | now |
| --- | --- | --- |
| the check of a stored file | fetched and wrote it again | tries again in the next pass |
| reading back a write | marked the disk unreadable, and so the node as down | fails that one write |
| a note | put it in doubt, or wrote over it | waits until it can be read |
| a manifest's draft | told another node that the manifest is not held, which counts towards calling it lost | answers `unavailable` |
| a chunk of the base | marked it as lacking | answers `unavailable` |
| a key holder's share | forgot the share until the next start | fails that call, and reads again at the next |

The ledger's files, the pin of the base and the archives of backups already told the two apart.
The tests are in `internal/node/blobs/shortage_test.go`, and `TestAShortageOfOpenFilesIsNoDamageToANote`.
