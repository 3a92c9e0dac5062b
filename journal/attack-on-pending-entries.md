# An attack on pending entries

The tester was a model, and had written none of [the change](pending-entries.md). **No run lost a receipt, gave a wrong average, or gave a receipt from two disks.** It found one delay, one false sentence and one fault in the lab, all since mended.

Every run used real processes on one machine. They shared three cores under a load average of 90 to 360, so the times below are rough. The scripts were not added to the project.

## What was found

| find | how it showed | what became of it |
| --- | --- | --- |
| Lost entries were struck out one at a time, 2 s apart. Nobody gets a receipt meanwhile | Eleven pending entries were lost together | The first mend asked about them side by side. But each strike then passed for progress, so they came in bursts 13 s apart. After the second mend, eleven took 4.5 s from the first to the last |
| The guarantees said that an update which is "counted but not yet safe" is in its round | By reading | They now say that it can be struck out |
| The lab's banks recorded a pending entry as a receipt, so a rightful strike would have been reported as a loss | By reading | `lab/history` now knows of strikes |

## Two disks at every stage

The clusters had five nodes, or seven with three groups of banks. Updates had random values and weights. The two disks were replicas of an update under way. They were destroyed, the waiting banks were killed, and the banks' state was deleted, so that nothing was sent again. A model of differences needs its base, and a bank that enters again may have its history, so those lost only their outbox.

Each round had to publish with its quorum and with every receipt, give two readers the same manifest and values, match the true average, mend its copies and pass an audit. The largest error was 3.5e-6, or 2.1e-4 with differences.

| stage | rounds |
| --- | --- |
| during an upload | 2 |
| pending, beside a dead replica | 7 |
| pending, while the third replica was copying the shards' sums | 10 |
| just after a receipt | 4 |
| closing | 6 |
| closed | 3 |
| published | 2 |
| pending, and the bank enters again with other values, under the same weight or another | 7 |
| pending, and two replicas or all the nodes are killed and started again once the first strike shows | 5 |
| pending, and the two disks are only away, and return | 6 |

Eight of the 52 rounds had four key holders, six had differences, twelve had groups, and three used `standard`. In some, the third replica got its copy in time, and nothing was struck out.

Two runs ended with a complaint after a right result. In one, the starved nodes stayed marked as slow, which the script then took for not mended. In the other, two paused nodes ended on a SIGHUP at about the moment when the shell that had started them ended. The product sends no such signal, and it did not happen again with that shell kept open.

Three more cases were right:

- The programs of commit c092c165 left an open round with two receipts and one entry on two disks. The new ones took it over, lost a fourth, pending entry with two disks, and published with the three old ones.
- The script in which a counted update used to void its round now ends in a result.
- Five nodes, with a site down and a third disk full, gave no receipt, and the status said why.

## With one node's kit

Each attack wrote to the ledger of five running nodes, after two banks had their receipts. A forged close was given the two signatures that a liar would get at the deadline. No node crashed.

| the liar | the result |
| --- | --- |
| strikes out a saved entry, and closes the round | It does not publish, and the status names the missing receipt |
| deletes the mark first, and makes the round closing | The same |
| strikes out a saved entry, whose bank loses its state and sends other values | That bank gets no second receipt, and the round does not publish |
| closes the round, opens it again, strikes out an entry and closes it again | It does not publish |
| deletes a pending entry that is in a sum, and records no strike | It does not publish, since the sum's fingerprint is wrong |
| deletes the mark | It publishes with all five banks |
| writes marks that name nobody, an earlier bank or one that has not entered, or are 100 kB long | The same |
| records strikes with wild places and groups, and takes them back | The same |
| marks an entry that is on two disks as saved | No receipt comes from two disks, and the round publishes |
| closes the round with such an entry | The same |

Beside its warning of a forged ledger, the status repeats the liar's word that the struck bank had no receipt.

## The promises under load

Five runs recorded each call of eight banks, an auditor and a reader at each node, while nodes failed at random. They had three to seven nodes, one or two groups, both profiles, and all three kinds of model. Together they made **147 rounds, 86 faults and 33,993 calls**. In ten of the faults, one node was paused, two others lost their disks, and the banks lost their outboxes. The nodes logged nine strikes.

The checker shares no code with the product. It caught 19 of 19 doctored records.

| promise | what was checked | broken |
| --- | --- | --- |
| 1, 2 and 11: saved, counted once, and any two disks | 866 receipts are in their manifests, and no listed update was refused or never sent | 0 |
| 3 and 6: the same banks in each shard, and accurate | 147 results, of which 15 were exact sums | 0 |
| 4 and 5: never changed, whole and in order | every manifest, aggregate and latest round that was read | 0 |
| 7: clear refusals | 1,635 submits | 0 |
| 8: a quorum, and no early close | 147 rounds | 0 |
| 10: faults cost only time | after each run, rounds went on, all nodes were ready, and the retained rounds passed their audits | 0 |

## Read, and not tried

These seemed sound on reading: the guards of a mark against a strike, a commit that is repeated after a strike, a witness that does not follow the bank's group, and a revoked bank in the count that closes a round.

One doubt is left. A drain, and the word that a disk may be taken away, count a replica's newest sum even if it has a pending entry in it. A new replica may have nothing else of the saved entries. If the drained disk is destroyed, and two more are lost before that entry is saved, a strike would void that sum. That needs three disks within seconds, and no run tried it.

Also not tried: power cuts, corruption, a large round, sums that do not fit in memory, a restore or a recovery with entries pending, key holders with the screen or under load, a liar among several groups or one that gives false answers about its disk, and promises 9 and 13.
