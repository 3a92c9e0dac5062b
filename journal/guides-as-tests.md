# The guides, run as they are written

**The problem.** Several bugs lay in the guides, and showed only with key holders, an added model or an open round. The scripts that followed the guides
had their own copies of the commands, and ran while the banks were idle.

**The choice.** `lab/guides` reads the commands from the pages in `docs/`, fills in placeholders such as `KIT`, and runs them in a shell. A test fails if its section has a command
that it does not run, or lacks one that it does. Where a step is given in words, the test quotes them, and fails if they change. A new step that is given only in words goes unnoticed.

Each test has three nodes and four key holders. Three banks train two models without a pause, in programs that keep their kits open. Every round needs all three, and every bank checks every average.
Any refusal fails the test, except for a round that a restore or an override gives up. The authority's folder is apart from the other kits, and new nodes join by request.

| test | what it follows |
| --- | --- |
| `TestRestore` | a backup, a new key, a renewal, and a restore onto other addresses |
| `TestNewAuthorities` | the five steps of replacing the certificate authorities |
| `TestNewHolderKeys` | new keys for all four holders, of which one has lost its disk, and the retirement of the old |
| `TestFullDisk` | all disks are full and are grown; then one is full, and a node is added. The lab's shim fills them |
| `TestLostMachine` | a node is added and the lost one drained; then another loses its disk |
| `TestLostMachineInAPowerCut` | the same loss with the others restarted, which needs an override |

**What they found.** Bugs [99](bugs/99-banks-programs-after-a-restore.md) and [100](bugs/100-consent-to-unseen-cards.md), both in the guides, and [106](bugs/106-waiting-to-confirm-a-lost-receipt.md), in the client.

**What they leave out.** Everything runs on one machine, without systemd. The banks use the Go client, and not the Python package. The models have 1,000 values, so the load is on
the rounds' logic and not on the disks or links.
