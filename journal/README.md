# The journal

One file for each decision: the problem and how it showed, the options with their numbers, the choice, and what went wrong.
Entries are not updated when later work changes a figure or [a word](places.md#one-word-one-meaning). Where it replaced a mechanism, a note at the top says so. [targets.md](targets.md) is the state at the end.

| | |
| --- | --- |
| **The bugs** | |
| [bugs](bugs/README.md) | one file for each bug that an independent check has found, and whether it is mended |
| [suspicions-and-gaps](suspicions-and-gaps.md) | what was seen only once, and the gaps in the tests |
| [checked-tests](checked-tests/README.md) | the tests that those mends changed, and an independent verdict on each |
| [mends-before-51b61273](mends-before-51b61273.md) | what users noticed of the mends of bugs 1 to 227 |
| [operators-slips](operators-slips.md) | a lower retention, an address as a folder, and a disk that is not mounted |
| [backups-in-s3](backups-in-s3.md) | immutable objects and one catalogue, pruning with no lock, and a role that only reads |
| [damaged-index](damaged-index.md) | backups that go on after a damaged index, and over a bad connection to S3 |
| [typed-text](typed-text.md) | zones, numbers and paths that people type |
| [fixtures-of-c092c165](fixtures-of-c092c165.md) | what that commit stored, the upgrade from it, and the migration's own program |
| [backup-cycles](backup-cycles.md) | 60 random cycles of orders, backup, loss and restore |
| [helm-chart](helm-chart.md) | one release for each administrator, and upgrades that take turns |
| [operators-dependencies](operators-dependencies.md) | alerts for a standstill, failed handshakes, and what etcd, TLS and Prometheus expect |
| [cost-of-overload-and-witnesses](cost-of-overload-and-witnesses.md) | the door, the budget and three witnesses, timed against 51b61273 |
| [cost-of-the-mends](cost-of-the-mends.md) | what those mends cost together, in speed and in availability |
| [testers-leads](testers-leads.md) | what independent testers suspected but had no time for, and what became of each |
| [tests-that-raced](tests-that-raced.md) | tests that a slow or paused machine could fail, and what took the race out of each |
| [one-queue](one-queue.md) | how CI runs every test from one queue, and the failures by chance that this brought out |
| [The simulated seeds before the release](seeds-before-the-release.md) | what ran on which code, and every failure |
| [guides-as-tests](guides-as-tests.md) | the operators' guides, run as they are written, under load |
| [own-calendar](own-calendar.md) | tests in which a certificate expires, without a race against the clock |
| **The design** | |
| [audit-log](audit-log.md) | what a node records of its callers, at what cost, and why a flood cannot erase it |
| [who-is-ready](who-is-ready.md) | members' versions without more writes to the ledger, and a node that was left behind |
| [planted-authorities](planted-authorities.md) | why a certificate names all the authorities, and how a state folder's are verified |
| [own-ca-and-hsm](own-ca-and-hsm.md) | a signing command in place of a library, why kits do not trust the root, and new authorities as letters |
| [revert](revert.md) | how a bad round is undone, pinned rounds, declines and notes |
| [what-must-be-kept](what-must-be-kept.md) | one rule for the snapshots and rounds that a model of differences needs |
| [two-operators](two-operators.md) | which orders take two, and how the second signature travels |
| [every-zone](every-zone.md) | how each shard gets back into as many zones as work |
| [fault-model](fault-model.md) | which faults the promises cover, and why five nodes are the default |
| [limits](limits.md) | the six kinds of loss that no code removes, each with its argument |
| [safe-sums](safe-sums.md) | statistics that are for the rows given, and have every bank |
| [loss-reduction](loss-reduction.md) | how the privacy budget tells a mean from a sum |
| [exactly-once](exactly-once.md) | why the sum is only a cache |
| [ledger](ledger.md) | what etcd holds, and how nodes follow it |
| [ledger-recovery](ledger-recovery.md) | a voter's recovery as a state machine, and its simulation |
| [new-cluster-after-a-stop](new-cluster-after-a-stop.md) | how two processes of one voter are kept apart when there is no quorum |
| [attack-on-the-ledger](attack-on-the-ledger.md) | what an attack on that, on the restore and on backups broke, and what held |
| [safe-restores](safe-restores.md) | what a resume checks and repeats, so that a restore rests on nobody's memory |
| [restore-to-a-state](restore-to-a-state.md) | a restore works out the state that the operators last meant, and does not replay their reverts and pins |
| [operator-drills](operator-drills.md) | a newcomer does each drill from the manual, and counts the commands |
| [one-operator](one-operator.md) | recovery, restore and its rehearsal from one operator's kit |
| [ledger-four-of-five](ledger-four-of-five.md) | going on after a power cut without the fifth voter, which was later deleted |
| [ledger-waits](ledger-waits.md) | when the voters wait rather than risk going back, and what that costs |
| [ledger-failover](ledger-failover.md) | replacing a dead leader in under a second, without shortening Raft's timeout |
| [ledger-rot](ledger-rot.md) | a flipped bit in the ledger is noticed before it is used or copied |
| [ledger-voters](ledger-voters.md), [ledger-under-load](ledger-under-load.md) | restarting a voter without trusting its disk |
| [permits](permits.md) | rounds are given up only by a plan that the authority permits |
| [majority-quorum](majority-quorum.md) | why a quorum of half of the banks needs a flag, outside a trial |
| [staged-restores](staged-restores.md) | what a compromised node can still do in a restore |
| [third-log](third-log.md) | how a receipt outlives two of three voters, and why that takes an operator |
| [four-voters](four-voters.md) | why all of four nodes vote, and what that and the flag for a drain cost |
| [pending-entries](pending-entries.md) | how an update that is lost before its receipt is struck out, and the plan for the rest of the main path |
| [attack-on-pending-entries](attack-on-pending-entries.md) | two lost disks at every stage, a node's kit and load against that: a delay, and no loss |
| [attack-on-the-main-path](attack-on-the-main-path.md) | two lost disks, one kit and kept connections against the new main path: one loss, and one lock-out |
| [attack-on-the-last-changes](attack-on-the-last-changes.md) | sending twice, one mask, the early close, slow links and planted authorities: one way to expose a bank |
| [third-copy](third-copy.md) | how an update reaches its third disk: pushed pieces, one sum for many banks, and one statement for many receipts |
| [main-path-as-a-whole](main-path-as-a-whole.md) | what a review of those parts together found, the seeds that ran, and why the code and the bytes did not shrink |
| [three-disks](three-disks.md) | why a receipt and a round wait for three disks, and what that costs |
| [one-restart-path](one-restart-path.md) | how every training program starts again |
| [known-bugs](known-bugs.md) | a verdict on each failure that was known |
| [cost-of-the-later-fixes](cost-of-the-later-fixes.md) | timed runs before and after the put-off close and the door for a full link |
| [cost-of-the-fixes-after-the-release](cost-of-the-fixes-after-the-release.md) | a healthy round and a killed node, timed against 0.1.0 |
| [one-state-for-a-base](one-state-for-a-base.md) | one head for a network, what a revert takes back, what the judge compares with, and when a frozen weight has changed |
| [weakened-promises](weakened-promises.md) | a verdict on each promise that had become weaker, or that another contradicted |
| [old-disks-at-most-voters](old-disks-at-most-voters.md) | which old disks the voters can notice, and why not all |
| [keeping-votes](keeping-votes.md) | why a node that is away keeps its vote |
| [who-checked-what](who-checked-what.md) | which promises independent testers have checked |
| [one-routine-to-ask](one-routine-to-ask.md) | how banks and nodes ask until enough agree, and why a fetch outlasted its wait |
| [two-words](two-words.md) | what a bank or an operator takes only from two nodes |
| [stopped-or-slow](stopped-or-slow.md) | timeouts that do not collapse under load |
| [hung-disks](hung-disks.md) | telling a disk that has stopped from a busy one |
| [budget](budget.md) | heartbeats, lateness that follows each peer, and one budget for third copies and trials |
| [outages](outages.md) | why an outage of the whole cluster does not count towards a deadline, with no new record |
| [time-that-is-owed](time-that-is-owed.md) | why a round stays open for banks that the cluster has held up, for no others, and for one more deadline at most |
| [full-link](full-link.md) | how the doors tell one full link from many slow ones, and why uploads must be able to give way |
| [slow-nodes](slow-nodes.md) | finding a slow node by trial, and moving off it |
| [stand-ins](stand-ins.md) | how spares take a silent, slow or flapping node's place within a second, and why a jury decides |
| [slow-is-quiet](slow-is-quiet.md) | how a jury finds a slow link within a second, and why voters used each other's members |
| [what-a-fault-costs](what-a-fault-costs.md) | each fault timed on an idle machine, slow sites, and shards that moved too often |
| [silent-sites](silent-sites.md) | a silent site is one failure, and one that returns takes work at once |
| [separate-machines](separate-machines.md) | the targets for three sites, six nodes, 10,000 banks and a billion parameters |
| [where-the-time-goes](where-the-time-goes.md) | the brief's round on six machines, phase by phase, beside the least time that they need |
| [download-rush](download-rush.md) | a limit on the bytes in flight, and fewer needless calls from banks that wait |
| [figures-in-one-site](figures-in-one-site.md) | up to 30,000 banks and 100 nodes, at an earlier commit |
| [groups-behind](groups-behind.md) | helping a group whose nodes are slow or starved, or whose site is lost; votes spread over groups |
| [round-trips](round-trips.md) | what a bank waits for when a node stops at the close, and from far away |
| [fewer-round-trips](fewer-round-trips.md) | every trip between sites in a submit and a close, and why the promises hold without the reads that were removed |
| [paused-at-the-close](paused-at-the-close.md) | why the slowest banks lost two seconds more than the election took |
| [catching-up](catching-up.md) | shortcuts in the chain of manifests, and limits on what a node may send a bank |
| [one-mask](one-mask.md) | a `standard` download of 14 MB in place of 34 |
| [low-bits](low-bits.md) | a bank downloads only the bits that it cannot work out from the last average |
| [orderly-download](orderly-download.md) | one connection to a node in a crowd, two ideas that did not pay, and the end of the cache |
| [list-of-banks](list-of-banks.md) | compressing the list of banks, and going on with a shard at another replica |
| [two-clocks](two-clocks.md) | why it takes two nodes to close a round at its deadline |
| [structure](structure.md) | the restructuring as a whole, and why the code did not shrink |
| [node-parts](node-parts.md) | the parts of a node, and one loop for its files |
| [stages](stages.md) | names for the stages of a close, a replica's choice as a pure function, and a daemon that runs models |
| [one-of-each](one-of-each.md) | one way to ask peers, one timer for a hung disk, one format for small files, and what was left apart |
| [identity](identity.md) | two certificate authorities |
| [corporate-networks](corporate-networks.md) | proxies, one address, and the real retries in the simulation |
| [authority-rotation](authority-rotation.md) | replacing them in a running federation |
| [bank-memory](bank-memory.md) | keys and rounds only move forward at a bank |
| **The cryptography** | |
| [parameters](parameters.md) | the two profiles, and the error bound |
| [worst-case-values](worst-case-values.md) | a bound that held only for values chosen blindly |
| [one-time-keys](one-time-keys.md) | a compact upload that is smaller than the plaintext |
| [differences-format](differences-format.md) | flags that keep untrained values exact, and the widths of a move |
| [single-flags](single-flags.md) | banks say which rows they moved, and which tensors are no variances or ties |
| [handed-bases](handed-bases.md) | what a newcomer's unverified base counts for, and rounds with no result |
| [wide-ring](wide-ring.md) | whole weights in vector code |
| [features-timed](features-timed.md) | differences, key holders, statistics and backups, through each interface, small and large |
| [narrow-ring](narrow-ring.md) | the 30-bit ring of differences: its security, its noise and its speed |
| [key-holders](key-holders.md) | no bank reads another's update; the screen; where the shares live |
| [optional-screen](optional-screen.md) | holders without the screen; a limit on verdicts that nodes cannot reset; training on after an abandoned round |
| [key-holders-review](key-holders-review.md) | an independent attack on the key holders: what got through, and what is not promised |
| [precision](precision.md) | small training steps, and the default tolerance |
| [key-recovery](key-recovery.md) | two attacks on decrypted output, and a key for each ciphertext |
| [download-size](download-size.md), [upload-size](upload-size.md) | how small each can be |
| [encryption-speed](encryption-speed.md) | a bank's processor time |
| [bank-speed](bank-speed.md) | a large model from Python, and the race against Flower |
| [streaming](streaming.md) | a billion parameters at a bank in bounded memory; resumed downloads; sharded folders |
| **Faults** | |
| [fault-injection](fault-injection.md) | harming real processes without root |
| [fault-campaigns](fault-campaigns.md) | what an independent check of the promises found |
| [calamities](calamities.md) | faults beyond what a cluster can survive, on real processes |
| [changed-fault-tests](changed-fault-tests.md) | an independent check of every fault test that was changed for 0.1.0, with a planted bug for each new excuse |
| [one-lab](one-lab.md) | one set of banks, faults and checks, outside the product |
| [simulation](simulation.md) | the seeded simulation, and planted bugs |
| [a-million-seeds](a-million-seeds.md) | what the simulation found only when it ran a hundred times longer |
| [mutation-tests](mutation-tests.md) | breaking each check in turn, and checks that checked nothing |
| [mixed-changes](mixed-changes.md) | random changes against real nodes, with every average and statistic held to exact arithmetic |
| [liars](liars.md) | one party lies at random against the real client, and linear algebra says who is exposed |
| [three-witnesses](three-witnesses.md) | why a liar and one node down cost nothing on four nodes or more: who witnesses, and whom a signer may pass over |
| [what-one-liar-can-still-do](what-one-liar-can-still-do.md) | the known bugs with a compromised node in which two runs look the same |
| [gathered-testimony](gathered-testimony.md) | why a large cluster's signers may take the word of two gatherers |
| [departures](departures.md) | how a round keeps the testimony of a node that is revoked or drained |
| [quick-rounds](quick-rounds.md) | what a small round waits for, and what was taken out |
| [short-rounds](short-rounds.md) | a bank's five steps in a small round, and its second calls |
| [damaged-notes](damaged-notes.md) | what a node does when one of its own small files is damaged |
| [all-but-one](all-but-one.md) | a signer that does not wait for the last node to answer, and the two holes for which that was taken out |
| [attack-on-the-witnesses](attack-on-the-witnesses.md) | what broke and what held when three witnesses, the damaged notes and the deadline were attacked |
| [five-thousand-rounds](five-thousand-rounds.md) | memory, disk and health checks over 5,000 rounds with a slow key holder |
| [simulated-holders](simulated-holders.md) | key holders in the simulation, and the bugs that it found |
| **Speed** | |
| [bench-sites](bench-sites.md) | distant sites on one machine, what carrying their packets costs, and the baseline of three sites |
| [older-figures](older-figures.md) | every workload's runs from before 0.1.0 |
| [baseline](baseline.md) | the two commits that later ones are measured against |
| [load-generator](load-generator.md), [floor](floor.md) | the instrument, and a yardstick that has since been deleted |
| [honest-measurement](honest-measurement.md) | how a cluster could flatter itself, and the checks against it |
| [partial-sums](partial-sums.md) | three full copies, or two and a sum every few seconds |
| [covered-pieces](covered-pieces.md) | deleting pieces within seconds, and why that takes no update off a disk |
| [held-receipts](held-receipts.md) | a receipt counts at once, and its bank waits while the third disk is late |
| [large-rounds](large-rounds.md) | three copies of each piece and few checkpoints, for models whose sums are slow to store |
| [sums-on-disk](sums-on-disk.md) | a node's memory at a billion parameters, and what the close still costs |
| [node-cpu](node-cpu.md) | BLAKE3, shared buffers and the size of a piece; what signatures cost |
| [runs](runs.md) | fewer requests for a fast bank, and fewer wake-ups |
| [wake-ups](wake-ups.md) | waking a busy node once for a batch, and once for all its waiting banks |
| [cost-of-a-byte](cost-of-a-byte.md) | checks as bytes arrive, huge pages, and an allowance at the door that lost; what is left above the roofline |
| [account-of-a-byte](account-of-a-byte.md) | where the processor time of a byte goes; fewer uploads at once, and runs for slow banks and downloads |
| [cost-of-memory](cost-of-memory.md) | a cache that follows the machine's memory, what fresh pages cost, and a door that keeps pace |
| [larger-shards](larger-shards.md) | 18 pieces in place of 36, and why a byte still costs more than half of what it did |
| [sending-twice](sending-twice.md) | busy nodes have the banks send the second copy, and what that saves and costs |
| [half-a-byte](half-a-byte.md) | a byte against its aim, a door that sees a full processor, and why only fewer bytes would do more |
| [three-prototypes](three-prototypes.md) | our own cipher, added pairs and lazy writing: their gains, and why none is shipped |
| [durable-sums](durable-sums.md) | a receipt for a durable sum in place of durable pieces, which is faster and was not shipped |
| [idle-nodes](idle-nodes.md) | polling rarely while nothing happens, without noticing a failure later |
| [copies](copies.md) | three at once, or two and a hedge |
| [fold-on-arrival](fold-on-arrival.md) | folding before the receipt, and subtracting |
| [fold-kernels](fold-kernels.md) | portable against vectorised |
| [storing-pieces](storing-pieces.md) | from the socket to the disk |
| [repair](repair.md) | how many pieces to fetch at once |
| [overload](overload.md) | ordering pieces, and then admitting uploads |
| [admission](admission.md) | signed tickets, measured links, and a meter for each bank |
| [door](door.md) | a bank that waits costs almost nothing, and uploads begin as the node's measurements allow |
| [window](window.md) | why busy nodes let in too many uploads, and a bound on those between the door and the entry |
| [slow-disks](slow-disks.md) | why entries did not become receipts at slow disks, a short queue there, and what overload still misses |
| [attack-on-the-door](attack-on-the-door.md) | what an attack on that broke, and what held |
| [trust](trust.md) | signed orders, updates and results, so that no single node or operator is trusted |
| [beliefs](beliefs.md) | an update enters only a sum that its bank signed it for; orders take two nodes; initial weights by digest |
| [security-review](security-review.md) | an independent attack on that design: what got through, and what did not |
| [what-is-judged-and-shown](what-is-judged-and-shown.md) | judging the stored bytes, keeping fingerprints from banks, and why earlier reviews missed both |
| **Scale** | |
| [scale](scale.md) | what broke on the way to 10,000 banks, and what would next |
| [groups](groups.md) | groups of banks, each on a few nodes, and why that is safe |
| [cost-of-a-bank](cost-of-a-bank.md) | groups with thousands of banks: the voters, slow pieces, and what breaks first at 100,000 |
| [shared-calls](shared-calls.md) | a crowd's reads and writes of the ledger wait for a common tick, and a quick round's do not |
| [a-crowd-that-waits](a-crowd-that-waits.md) | why 10,000 banks brought down a slow ledger, what they now do instead, and what their uploads cost |
| [cheaper-receipts](cheaper-receipts.md) | the witness's log, receipts in batches, few shards and kept connections, and why a bank still costs 11 ms |
| [placement](placement.md) | rings, triples and random sets |
| [shares-by-speed](shares-by-speed.md) | measuring a node's processor, disk and link, and moving shards within a round |
| [equal-shares](equal-shares.md) | why seven nodes did the work of five, and what the gate costs near the limit |
| **Using it** | |
| [real-files](real-files.md) | seven public models with no flags: local tensors, a bound that fits, and a node's memory |
| [stated-model](stated-model.md) | roles, the start and the context are decided once, at founding, and banks only compare |
| [member-and-its-model](member-and-its-model.md) | what a live model states in Python, the guesses that went, and optimizers, hooks and extra state |
| [attack-on-the-stated-model](attack-on-the-stated-model.md) | what a model that wrote none of those two found: labels that count from 0, pinned starts, optimizers' copies and false refusals |
| [what-a-file-cannot-say](what-a-file-cannot-say.md) | failures in which two banks mean different things by the same call, and the options for each |
| [named-base](named-base.md) | what protects an update whose caller gave no `--after` |
| [real-files-attack](real-files-attack.md) | an attack on those two, and how to remove noise without passing the tolerance |
| [limits-of-training](limits-of-training.md) | the last wrong answers in training: the fixes, and the limits that stay |
| [declining-a-base](declining-a-base.md) | how a training loop judges a new base, and obeys a revert |
| [resident-client](resident-client.md) | one process for each bank in Python, and what a small sum in a large model costs |
| [python-package](python-package.md) | the package and its integrations |
| [python-restarts](python-restarts.md) | a job that starts again, and batch normalization |
| [roles](roles.md) | asking the model what is trained; constants, half precision, frozen models and ranks |
| [large-race](large-race.md) | a billion parameters against FLARE's unencrypted FedAvg, and each interface's time and memory |
| [small-races](small-races.md) | Flower and FLARE at 5 million parameters, against 51b61273 and cb4751b6 |
| [release-timings](release-timings.md) | every run behind the figures on one machine of release 0.1.0 |
| [differences-in-training](differences-in-training.md) | GPT-2, T5 and the fraud example against float64, 1,000 rounds without drift, and when whole weights are better |
| [large-models-in-pytorch](large-models-in-pytorch.md) | a base on disk, FSDP2, the Trainer, metrics in an update, and differences against float64 |
| [common-base](common-base.md) | the base of a model of differences, and its snapshots |
| [common-start](common-start.md) | refusing the average of unrelated initial models |
| [attack-on-training](attack-on-training.md) | an attack on those fixes: frozen models, values near zero, clipped constants and false refusals |
| [python-training](python-training.md) | one source of initial weights, FedAdam without a server, and real data |
| [untrained-model](untrained-model.md) | what Flower and FLARE may assume about a model, and what they must be told |
| [administration](administration.md) | membership, rotation, backup |
| [next-disk](next-disk.md) | when it is safe to take a disk away, and the banks' signatures as an ordinary file |
| [default-terms](default-terms.md) | a largest portion of a third, least weights, and consent to a new bound |
| [second-attack](second-attack.md) | an independent attack on letters, low bits, runs and beliefs: five ways back to an expelled bank's key |
| [third-attack](third-attack.md) | an independent attack on restores, deleted orders, added models and the loop's lag, and what one node can still do |
| [fourth-attack](fourth-attack.md) | another, on those mends: two more ways to get an update with a lag into two sums, and what key holders do not stop |
| [fifth-attack](fifth-attack.md) | a third on the lag, which found its cause; and two things that a bank took from one node's receipt |
| [sixth-attack](sixth-attack.md) | another, on the operators' commands, backups, joining and the screen: four more ways to stay on an expelled bank's key |
| [seventh-attack](seventh-attack.md) | what one operator's new shape did to the Python package: initial weights again, and sums of different units |
| [eighth-attack](eighth-attack.md) | promises 12 and 13 afresh, after the mends: six things that lying nodes could make a bank sign or send |
| [second-reading-of-the-data-path](second-reading-of-the-data-path.md) | large rounds, the vector code, the base and the witnesses, read by somebody else; verdicts on their changed tests |
| [letters](letters.md) | joining, renewal and new keys with no secret carried by hand; encrypted kits |
| [models](models.md) | several models with the same kits, and new shapes |
| [exact-sums](exact-sums.md) | whole numbers through the compact profile, with no error |
| [boosted-trees](boosted-trees.md) | XGBoost's trees at one sum each: bins, the compiled kernel, accuracy, speed and limits |
| [what-histograms-show](what-histograms-show.md) | two attacks on single customers, and the noise, clipping and floor that stop them |
| [trees-on-rare-fraud](trees-on-rare-fraud.md) | counts of rows, limits that no single row decides, and grouped bins, on 120 generated tables |
| [jobs-of-trees](jobs-of-trees.md) | members, restarts and trials without an operator, from masks and a roll call |
| [statistics](statistics.md) | moments and quantiles with no known range, mixed questions, and metrics in Flower and FLARE |
| [privacy-budget](privacy-budget.md) | an account for Opacus that no restart can reset, and whose noise no shared seed can predict |
| [personalization](personalization.md) | four ways to split real data among banks, and what private heads gain in each |
| [newcomer-reading](newcomer-reading.md) | one update and two recoveries, followed through the code by someone new to it |
| [places](places.md) | splitting the protocol's package by who needs it, and one meaning for each word |
| [plain-lines](plain-lines.md) | long lines, hidden assignments, and timeouts that pretended to be derived |
| [second-client](second-client.md) | a bank written from the documents alone, and what they left out |
| [versions](versions.md) | what works together, the upgrade test, and reproducible releases |
| [migration](migration.md) | how what 3bbdef7 stored is converted and signed again, and what cannot be |
| [release](release.md) | 0.1.0: its number, its signature, its fixtures, and the first run of the units and images |
| [status-page](status-page.md) | the page and the metrics |
| [documentation-site](documentation-site.md) | what building the site found, why plainer pages are not shorter, and what tripped a user who followed them |
| [manual-trial](manual-trial.md) | a newcomer follows a receipt, and sets up, repairs and restores five nodes, from the manual alone; another follows every remaining guide |
| [shorter-manual](shorter-manual.md) | what was cut from the manual, what moved to the reference, and why it is still over its aim |
| **The end** | |
| [promise-checks](promise-checks.md) | each check of the promises on real processes: its commit, its counts, and the result for each promise |
| [final-check](final-check.md) | the last runs of the testers' scripts, the promises and the seeds, and what did not run or pass |
| [earlier-final-check](earlier-final-check.md) | the same for commits 3f7b5c18 to 14c53524 |
| [testers-scripts-before-the-release](testers-scripts-before-the-release.md) | every script of the earlier testers once more, the loss that one found, and which had to change |
| [attack-on-the-cluster-fixes](attack-on-the-cluster-fixes.md) | what a tester tried against four voters, expulsions, safe disks, permits and damaged indexes |
| [targets](targets.md) | every target, met or missed, and what is known to be weak |
