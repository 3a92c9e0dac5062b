# Random cycles of backup and restore

The fixes of backups and restores each had their own test, and nobody had mixed their triggers. So a script, which is not part of the project, ran 60 seeds on three real nodes and six banks.
The model that wrote it had also changed that code, so this is no independent check.

Each seed gives random orders, backs up, gives more orders, empties every disk, and restores with the manual's three commands.

| mixed in | how |
| --- | --- |
| Models | Up to two added ones, of which one takes differences. They may be removed |
| Orders | Settings, suspensions, caps, new terms, new keys and an expulsion |
| Places | Half in a folder, and half in SeaweedFS through S3. About half are encrypted |
| Corruption | In about half, one bit of a random stored file, followed by another backup |
| Kills | Of a node, of a backup, and of the restore |

It then compares the settings, roster, terms and models with those just before the loss. A derived key's id is left out, since it changes when its order is repeated.
Last, a bank whose state folder is deleted fetches the last backed-up round of every model, which must be the plain average. Lost terms are given again by hand, as the restore asks.

| commit | passed | the rest |
| --- | --- | --- |
| 333ef03b | 56 | Two showed [bug 584](bugs/584-a-repeated-restore-and-a-restart.md), and two [bug 585](bugs/585-a-corrupt-index-stops-backups.md) |
| 50b0ec73 | 58 | The same two showed bug 585. One of the 58 was run twice, since the script had first given a node a port that was in use |

No restore ended with other orders or a wrong round. Key holders, new shapes and a round after the restore were not part of it.
