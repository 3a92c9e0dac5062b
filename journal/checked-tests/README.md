# Tests that the mends changed

A test that was wrong may be replaced only by one as strict, and somebody else must check that. These are the verdicts.

- [Changed tests: boosted trees](trees.md)
- [Changed tests: revocations, and two operators](undo.md)
- [Changed tests: whole sums, and FLARE's sites](sums-and-flare.md)
- [Changed tests: the resident client, and the limits of training](resident-client-and-limits.md)
- [Changed tests: stand-ins, and the close that is put off](stand-ins.md)
- [Changed checks: the fault campaign](campaign.md)
- [Changed tests: zones, the asking of nodes, and shares](zones-quorums-and-shares.md)
- [Changed tests: certificates, late keys and the changelog](ci.md)
- [Changed tests: the bank's command and the authority](client.md)
- [Changed tests: the bank's command and the authority, again](client-again.md)
- [The changed test of a read-only kit](disks-again.md)
- [Changed tests: scores, restores and an existing etcd](exposure-third.md)
- [Tests that changed with the mends of a forged ledger](forged.md)
- [Tests that changed when nodes began to ask each other](forged-again.md)
- [Tests that changed with drafts and handovers](forged-third.md)
- [The changed test of a link that freezes](freeze-again.md)
- [Tests that the independent checks changed](further-changes.md)
- [Tests that changed with the key holders' and expelled banks' fixes](holders.md)
- [Changed tests: witnesses and overrides](ledger-again.md)
- [Changed tests: seals, and asking witnesses again](ledger-third.md)
- [Tests that changed with the key holders' later fixes](holders-again.md)
- [Changed tests: renewals, vouchers and the campaign's options](nodes-third.md)
- [Changed tests: revocation and override](override.md)
- [Changed checks: the promises from outside](promises.md)
- [Changed checks: the promises from outside, a third time](promises-third.md)
- [Tests that changed with the second mend of a link that freezes](rush-third.md)
- [The tests that changed with the Python package's fixes](python.md)
- [Changed tests: the signed list of banks and the mixed test](python-again.md)
- [Tests that the further mends changed](second-mends.md)
- [Changed tests: kept sums, an existing etcd, and the restore guide](holders-third.md)
- [Changed tests: rot in the ledger](rot-third.md)
- [Changed tests: races, and two cases of the promises](steady.md)
- [Changed tests: storage and backups](storage.md)
- [The tests that changed with the ledger's voters](voters.md)
- [Changed tests: the stand-in, and a refused watch](last-mends.md)
- [Changed checks: storms of faults](promises-storms.md)
- [Changed tests: stamps, hidden manifests and empty disks](stamps-and-empty-disks.md)
- [Changed tests: two signatures, the backup's index and new authorities](receipts.md)
- [Changed tests: the simulation's banks](training-loops.md)
- [Changed tests: statistics, ties and the privacy budget](numbers.md)
- [Changed tests: a bank's uploads, and an unreadable kit](nodes-fourth.md)
- [Changed test: receipts in other names](receipts-in-other-names.md)
- [Changed tests: chains of orders that differ](chains-of-orders.md)
- [Changed tests: a fetch's patience, and the transport's pools](patience-and-keys.md)
- [Changed tests: several models on small disks, and the backup's lying link](small-disks.md)
- [Changed test: an unreadable kit](unreadable-kit.md)
- [Changed tests: a tie that is returned under one name](ties.md)
- [Changed tests: two voters after an override](two-voters.md)
- [Changed tests: several models on small disks](small-disks.md)
- [Changed tests: a bank's copy of a manifest](short-copies.md)
- [Changed tests: the user that runs a restore or an override](the-nodes-user.md)
- [Changed tests: deleted records, failed starts, and room for sums](records-starts-and-room.md)
- [Changed test: a frozen tensor that training does not return](frozen-tensors.md)
- [Changed tests: an override is announced before it acts](announced-overrides.md)
- [Changed test: a result without the head](a-result-without-the-head.md)
- [Changed tests: adding a node, and disks from before a restore](adding-a-node.md)
- [Changed tests: two processes of one node](two-processes.md)
- [Changed tests: the undone fix of bug 210](an-undone-fix.md)
- [Tests of bugs 213, 214, 217 and 224](three-mends-at-the-nodes.md)
- [Changed test: a renamed complex parameter](a-renamed-complex-parameter.md)
- [Changed tests: signatures that only some nodes have](signatures-that-some-nodes-have.md)
- [Changed tests: a drained node exits by itself](a-drained-node-exits.md)
- [Changed tests: the origin of a ledger, and two voters as witnesses](origins-of-a-ledger.md)
- [Changed tests: the bench's banks after two lost disks](two-lost-disks.md)
- [Changed tests: a bank's tries, two new cases, and the scripts of a drained node](a-banks-tries-and-two-new-cases.md)
- [Changed tests: a trial's orders, and the name of a scored model](a-trials-orders.md)
- [Changed tests: a refused renewal, and two revocations back to back](a-refused-renewal-and-two-revocations.md)
- [Changed tests: the new cluster after a stop, restores, and an operator's slips](new-cluster-and-restores.md)
- [Changed tests: roles, constants, metrics and the first round](roles-and-labels.md)
- [Changed tests: three witnesses, the door, the budget and the bench's sites](witnesses-door-and-budget.md)
- [Changed tests: real model files](real-files.md)
- [Changed tests: the door's waits, the voters' clocks and tied tensors](door-learners-and-ties.md)
- [Changed tests: restarts, constants and the first round; and a reading of the late fixes](late-fixes.md)
- [Changed tests: covered pieces, gatherers, sites and the simulated operator](sums-trips-and-sites.md)
- [Changed tests: differences, streaming, starts and constants; and a trial of them](differences-and-streaming.md)
- [Changed tests: aimed scenarios, proofs of a deadline and spare vouchers](aims-proofs-and-spare-vouchers.md)
- [Changed tests: three disks, votes, two words and restarts](three-disks-and-after.md)
- [Weakened tests, read again](strength-put-back.md)
- [Changed tests: bases, deadlines, moved results and backups](bases-deadlines-and-moved-results.md)
- [Testers' scripts that a fix made wrong](testers-scripts.md)
- [Changed tests: four witnesses and old disks; and proofs that a loss has no fix](four-witnesses-and-proofs.md)
- [Changed tests: the fixes after commit 3f7b5c18](last-fixes.md)
- [Changed tests: the fixes after commit 3f7b5c18, run without their fixes](last-fixes-run.md)
- [Changed tests: typed text, damaged indexes and upgrades](typed-text-and-upgrades.md)
- [Changed tests: four voters](four-voters.md)
- [Changed tests: the founder states the model](stated-model.md)
- [Changed tests: live models in Python](live-models.md)
- [Changed tests: the one queue](one-queue.md)
- [Changed tests: pending entries](pending-entries.md)
- [Changed tests: the operators' orders](operators-orders.md)
- [Changed tests: the third copy](third-copy.md)
- [Changed tests: short rounds](short-rounds.md)
- [Changed tests: larger shards](larger-shards.md)
- [Changed tests: a crowd's calls to the ledger](a-crowds-calls.md)
- [Changed tests: the memory for acks](memory-for-acks.md)
- [Changed tests: new authorities by letter](authorities-by-letter.md)
- [Changed tests: lost publications and late sums](lost-publications.md)
- [Changed tests: the main path as a whole](main-path-as-a-whole.md)
- [Changed tests: the fault workloads](fault-workloads.md)
- [Changed tests: spare copies and drained witnesses](spare-copies.md)
- [Changed tests: how often shards move](moves-of-shards.md)
- [Changed tests: the window](window.md)
- [Changed tests: the last large changes](last-changes.md)
- [Changed tests: a download that is held](a-held-download.md)
- [Changes just before the release](before-the-release.md)
- [Changed tests: the fixes after release 0.1.0](after-the-first-release.md)
