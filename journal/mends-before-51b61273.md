# What users noticed of the mends from 3bbdef7 to 51b61273

The changelog had this list. It moved here because it describes changes to versions that nobody had.


Independent checks of commit 3bbdef7 found [these bugs](bugs/README.md). Below is what users notice of the mends.

## The ledger's voters

- **After a full stop the ledger waits for every voter.** Four of five no longer go on. With fewer than five voters it also waits for every node that is
  not drained or revoked, and three nodes that lose two disks need an operator. [We recommend five nodes](../docs/operations.md#what-three-nodes-cost). (Bugs 3 and 4)
- A disk from before a restore no longer undoes it. The first round is at most 2^40. If a disk comes back from an earlier restore with the same first round,
  the voters wait and name it. (Bug 2)
- A node whose store is ahead of the ledger stops the rounds on every node, and says so. So does one to which a bank shows a receipt or a result that the
  ledger has lost, which `submit` and `fetch` do by themselves. A log that the others contradict is kept in `ledger/contradicted-*`, and the last
  one that was replaced in `ledger/previous`, which takes room for one more copy of the ledger, and is deleted if a full disk needs that. (Bugs 7 and 121)
- If the databases of two running voters of three rot at once, they mend from the third with no operator, unless that is far behind.
  A voter that is sent a damaged copy turns to another voter at once. (Bug 122)
- A voter that only the leader cannot reach keeps its vote, and removing one that is cut off no longer holds up the others. (Bugs 8 and 69)
- A node that is marked down is marked up by a neighbour, and not by itself. A node that cannot reach most of the voters marks nobody. (Bug 71)

## Revocation, override and the ledger's size

- A revoked or removed node can no longer replace or delete the ledger when another node restarts. Each node keeps the signed orders in `orders/` in its
  data folder, puts back those that the ledger loses, and asks the other nodes who is revoked before it believes any. If fewer than two answer that are past their own start, and a voter that it knows of does not, it waits.
  The [known issues](../docs/known-issues.md) say what is left.
- A node without a vote, whose old disk names two voters, no longer follows a revoked one while the other is starting. (Bug 222)
- A node with the true ledger no longer gives it up for one that a revoked node has forged, and a running voter takes no writes from such a ledger. A node that was cut off asks again who is revoked before it follows an override. (Bug 1)
- Nodes without a vote no longer override side by side, unless they know nothing of each other. After the loss of a majority, `--gone` must name every dead node, with a vote or not. (Bug 104)
- A revoked node exits, and does not advise an override. An operator's commands no longer count its word, and keep the revocations in the state folder.
- `sealedsumd override` needs a stopped node, and `--gone` with the names of the nodes that are lost. It waits for all the others, and counts for one start within the hour.
  Give it on every node that is left. With one voter of three gone, or two of five, it also needs `--first-round`, or `--disks-are-current` if you know that no disk is an old copy. (Bugs 1 and 6)
- A bank that waits in `fetch` through an outage shows its receipt afterwards, so a ledger that has gone back is noticed sooner. (Bug 7)
- A voter stops voting once another process has taken its vote. A node that another process has superseded says so, and joins again if it has its address. (Bugs 192, in part, and 193)
- If writes may be lost, an override also needs `--first-round`. It then gives up the rounds in doubt in every model, and waits for `sealedsum round resume`.
  **Never delete `store/vouched`**, as the runbook used to advise.
- Before an override acts, the other voters note it on their disks. If they miss the rest and its node is lost, they need `--first-round`, and no longer publish a round a second time.
  So does an override with half of the voters and half of all nodes gone. (Bug 183)
- Any first round up to 2^40 works, in a restore or an override. Higher ones are refused.
- `publish` refuses a renewal that gives a revoked bank a key from after its revocation, as one from a restored authority could. (Bug 218)
- A node with an empty disk finds the cluster even if all the nodes in its kit have gone, and a node catches up with a chain of orders of any length.
- The nodes compact an existing etcd cluster, which also drops the history of other programs' keys in it. The status says when the ledger is at its quota.
- No round opens while the receipts of rounds that have not retired could fill the ledger.
- A data folder from a build before this release is refused as old, and no longer read as damaged.
- A node that was paused or cut off during an override with `--first-round` no longer answers from the lost ledger. If need be it exits once, and catches up when it is started again. (Bug 131)
- A node that starts after a restore, and is too late to put its orders back, also exits once when the operator resumes. A node's revocation that is put back voids its acks. (Bugs 131 and 138)
- A running node asks the others about once a minute whether it has missed an order.
- If a node deletes the record of a round that is still retained, the others put it back from the round's manifest when a reader asks. They used to say that the round had expired. The signatures of all its groups are still served, and are copied before a drain ends. (Bug 206, and bug 15 in part)
- If some of a round's signatures are on no node, its replicas copy those that are left, and the status names the loss. A node with an empty disk used to wait for them until the round expired. (Bug 210)
- An order that a node deletes from the ledger raises the alert, and is put back at once. A node with an empty disk serves no bank whose revocation the others have shown it, and a node that starts serves none while another shows it an order that it lacks. `/readyz` then says so. A node with an empty disk also waits until two others have answered, or the only one that is not revoked, and every node asks again before it signs for a round. A node stops serving banks when one that was silent shows it an order, or has other orders. (Bugs 135, 162 and 179)
- A node whose disk is from just after `sealedsumd restore` catches up with a cluster that has since been restored or overridden again. It used to exit. (Bug 157)
- A node that starts waits if its disk fails to read its kit, its genesis, its store or the notes in its ledger's folder, and says so in its log. (Bug 164, in part)
- One false answer from a member of the ledger no longer stalls a node until it restarts. (Bug 140)
- A running node gets a renewal that it has missed, even after its certificate has expired, and vouches again with it. (Bugs 126 and 127)

## Storage and backups

- A node refuses a data folder or an existing etcd that another federation has used. After a full stop, the voters wait if one has a disk from another founding with the same kits. (Bug 198, in part)
- A founder that is initialized again during the founding no longer makes the next full stop wait for an operator. (Bug 227)
- A node reads a round's manifest or signatures again before it deletes their draft. (Bug 212)
- A node that takes a dead replica's place in a published round no longer deletes pieces that it has yet to sum. (Bug 214)
- The pieces of the round in which one of three nodes died no longer stay on the other disks and fill them. (Bug 110)
- After a restore onto other addresses, restart any bank's program that keeps its kit open. The guide now says so. (Bug 99)
- `backup` takes the ledger only as two nodes give it, and keeps each index that it replaces in `earlier/`. Two runs on one folder take turns.
- A file that is lost for good stops neither backups nor drains, and the status and the backup name it. To drain a dead node meanwhile, revoke it first.
- `audit --export` of a backup checks every added model, and that the ledger matches the rounds and the orders.
- An interrupted `sealedsumd restore` can be run again, and the node refuses to start until it has finished.
- Before you take a disk away, run `sealedsum status --reread`, which has every node read its files again.
- A bank keeps its ciphertext until the round has retired, and sends again what the cluster has lost. While one of three nodes is down, that is up to one update for each retained round.
- A partial sum that three nodes have signed still counts after their certificates expire or are revoked. A lost aggregate is made again from its sum.
- Rounds go on with one of three nodes down, on disks of the planned size, and a round with its quorum publishes although pieces have filled the disks.
- One node can no longer have a backup leave out a result by calling its round expired. (Bug 133)
- `export` refuses a folder whose index it cannot read, since that may be a backup's. A slow node no longer stores a piece twice. (Bugs 124 and 125)
- After a restore, `status --json` leaves `latest_published` out until a round publishes. It used to say 0.
- `round resume` refuses a node whose name the operator's kit knows as drained or revoked, and a backup whose latest round that kit has given up before. `--despite-lost-rounds` overrides the second. (Bugs 220 and 225)
- A backup goes on, with a warning, without a round that has lost its result before it retired. (Bug 132)
- No model's uploads take the room for the sums of another's round that has its quorum. Partial sums that are already on the disk do not count twice. (Bugs 174 and 180, and 184 in part)
- A backup that lacks files names the nodes that are down and may have them. One whose first model has no round can be audited. A node whose `store` is deleted says so. (Bug 173)

## A node that forges the ledger, and groups

- `submit` says that an update is saved only once two nodes have its receipt on their disks. Nodes keep the receipts and closes that they have seen in `store/witnessed`.
- No forged or missing record makes a node delete files. A malformed one stops the rounds and not the nodes, and the status names it. It also names a round that has been opened again.
- Before a node vouches for a round, it asks all the others which receipts they have seen. One that is silent delays that by up to 2 s, or twice that with several groups. Nodes keep each other's addresses in `store/acquaintances`.
- Nodes and banks keep a round's sums and ciphertext until three nodes say that they hold its result, whatever the ledger says. If the result is lost before that, banks send their pieces again, also to a retired round.
- A node vouches for no round that passes over another, unless an operator has given that one up. Nor does it for one that names a false hash of an earlier manifest, or that follows a manifest which neither the ledger nor any node can prove. (Bug 130)
- A round survives a retirement that is forged as it publishes, since nodes store a draft of its manifest first. If every copy is lost, nodes make it again from the banks' receipts. For that, a bank checks and keeps two nodes' signatures of each receipt, and a key holder keeps all the holders' sealed sums of the last 64 rounds, in `sums`. A bank that has fetched the round also shows its copy of the manifest, from which nodes mend a spoilt record. They still ask each bank once for its receipt. (Bugs 15 and 182)
- A node whose ledger fails hands over what it has witnessed before it stops, which can take up to 30 s. The others keep that in `store/handovers`. (Bugs 13 and 14)
- While a node hands over, its `/readyz` fails and `status` asks another node. It no longer advises an override. (Bug 148)
- A node that restarts tells the others which receipts it has seen in added models too, before it has reached the ledger. (Bug 13)
- One node can no longer keep out another's handover by holding the memory for large messages, or the queue for the disk. (Bug 13)
- A forger can no longer keep a node from being asked in the first round after a restore. (Bug 123)
- A stray record in the ledger no longer needs a restore. It is enough to revoke the node that wrote it.
- `deal` refuses a roster in which one bank could hold a round open past its deadline, unless the cluster file has `allow_waiting_for_weight = true`.
  Most small federations need that. If a round does wait, the status says why and `SealedSumRoundDelayed` fires.
- With several groups, a round no longer waits for revoked banks, keeps its replicas in three zones with a node down, and counts every group in its metrics.
- One wrong clock no longer spoils the round that it opens, and a padded certificate is refused.
- What a thief has told the nodes with a node's key stops no receipt once that key is revoked with `--serial`. (Bug 134)

## The bank's command and the authority

- A node that is kept for a restore may ask in the kit that it has. A renewal reaches a node's ledger even if its kit was read-only for a while. (Bugs 191, and 195 in part)
- Run `override` and `restore` as the user that the node runs as. The guides now say so. (Bug 196)
- New private keys no longer cut a node with a read-only kit off the ledger for up to a minute. (Bug 204)
- After a full stop, a node with a read-only kit that has lost its renewal with its disk no longer keeps the cluster waiting. Each node keeps the nodes' letters in `letters` in its data folder. (Bug 205)
- Every command that calls the cluster takes `--state-dir`, where a read-only kit keeps its renewal. Six commands that changed a kit of another format now refuse it. (Bug 201)
- A node that starts with an expired certificate gets its published renewal from the other nodes. (Bug 101)
- A bank whose round is given up just after its receipt hears so at once, and no longer misses rounds while it waits for a second node. (Bug 106)
- A running member that gets new private keys is not shut out when its old certificate is revoked. (Bug 159)
- `publish` and `model reshape` no longer undo a reshape that is ordered at the same time. (Bugs 141 and 163)
- A backup's index has a checksum, so an audit and a restore refuse one that has rotted. Backups are now of format 5. (Bug 151)
- The guide to new certificate authorities, and its commands, ask for a backup of the authority. (Bug 152)
- `publish` takes a new key though an expulsion has left fewer banks than the quorum. `bank list` shows a shorter renewal as waiting, and a backup that the rounds overtake begins again. (Bug 161)
- A fetch keeps trying between a restore and the resume. (Bug 158)
- No average errs by more than 1e-3, whatever the tolerance, and float64 updates keep the tolerance too. So a bound of 16,384 or more is refused, and the finest plans take less weight.
- A bank that has not yet used a new key no longer refuses values within a bound that has been raised since.
- After a rotation to a key with another bound, Python's `clip=True` and the training loops go by the new bound, and so do `describe --refresh --round` and Go's `BoundIn`.
- Values are checked and clipped by their own round's shape and limits. `describe --round` gives that round's bound and precision, and Go has `BoundIn`, `PrecisionIn` and `OpenContext`.
- An update that was clipped to a norm limit is refused if its round then opens with a higher one. Python clips to the bound only once the round has opened.
- Go's `Submit` refuses values that may be in the order of another shape of the same size. In an outage, an update that does not fit gets `unavailable` and not `bad_update`.
- A new key and a new shape keep what the other has set. Every model takes a new key's profile and its room for weights.
- `publish` refuses a new key until the authority has struck off every revoked bank, and every revoked serial number that may be a bank's. The new flag `key rotate --strike-off` takes those that it lists.
  `deal` refuses a bank whose name has been struck off, also by `--without`. (Bug 142)
- `deal` refuses any request whose fingerprint is not in the cluster file. Its JSON no longer has `unconfirmed`.
- `deal`, `key rotate`, `cert renew` and `kit encrypt` can be run again after a kill, and wait for each other. `deal --add` of a member whose kit is there already succeeds.
- Keys after the first are numbered by the authority's clock. `publish` refuses a file from an authority that has lost a key, and a certificate that is not valid yet.
- A new passphrase loses no key, and a kit gets a lost key file back from its letter. `kit encrypt` takes `--state-dir`, and `cert trust` takes the renewal that a kit has missed.
- A slow link, many replaced nodes, a full disk, a crash while new private keys arrive, or strangers' connections no longer shut a bank out.
- A restored authority whose clock is or was wrong stops no round of a restored cluster. `publish` refuses a file that is older than letters which the backup knows of, and a kit takes a newer key or certificate from a letter with a lower edition.
- A call whose connection is lost behind a proxy is made again after about 15 s, and no longer after a minute.
- No paused or lying node keeps a bank from sending a lost piece, or its shares, again. `node drain` names the files that it went on without, and `node refresh` takes a list of nodes only from two of them.
- No lying node makes a bank keep the ciphertext of a round that has retired. An operator's kit keeps its file of revocations if a read of it fails. (Bugs 97 and 111)
- A bank whose own link freezes for a few seconds no longer takes the nodes for stopped and sends its pieces again, as long as it knows three nodes and two of them work. A bank that declares a slow link keeps two pieces in flight, if one takes under 6 s. (Bug 115, in part)
- `publish` refuses a key if a bank that holds it is revoked while the command runs. `round open` calls a past round `past`. (Bugs 169 and 173)
- One lying node cannot have `publish`, `model reshape` or `model add` sign for an old shape, old limits or a revoked bank's key. A `fetch` that cannot write its output does not count as done; the Go client has the option `Deliver` for that. (Bugs 188, 189 and 128)
- `fetch --out` writes through a link, `--retry-for 0` does not wait, and `revoke` warns of an operator's or holder's name that may be misspelt.
- After `terms accept` of stricter terms, a bank can still fetch a round that it took part in or has fetched. Its state has the new folder `terms`. (Bug 185, in part)
- A Go program that keeps its kit open follows `terms accept` and `model accept` from its next call on. (Bug 186)
- `sealedsum` and `sealedsumd` read a number with a leading zero as decimal, so `--round 010` is round 10. (Bug 194)

## Python

- A Flower or FLARE server can only name rounds. Apps get none of its arrays or settings, Flower's queries are refused, and errors go to the
  bank's log. The Flower mod has `weight_key`. One failed task no longer ends a run.
- Values that went to a round that was abandoned or lost go to no other, now also without key holders, and in Go and the command too. The training
  loops train on from them, and so always keep their last update beside the checkpoint, encrypted under a key from the kit.
- A Flower app's `server-round` and `group_id` count the federation's rounds, and a server cannot ask for a named action such as `train.other`.
  So does a FLARE script's `current_round`, and its `total_rounds` is `None`. A metric of either framework takes 14 cells of the summed model.
- The last sixteenth of a summed model's cells is kept for those metrics, so the default layout has room for 71 of them, and 15,000 cells for any other question.
  A server that names a far round for the first metrics no longer stops a bank's statistics, and nor does a node.
- `Scoring` needs a summed model of its own, with the tensors of the new `Scoring.layout()`. Such a model takes no other question. (Bug 118)
- Training starts again after a restore. No interrupt or timeout sends an update twice, or takes the base back.
  That holds for a backup with no round too, and for a bank that was behind when the backup was made. (Bugs 149, 150, 165 and 166)
- A new shape that turns FedAdam on keeps the training, and a program hears of that shape by itself. (Bugs 147 and 167)
- With FedAdam too, a bank goes on from its last update after a restore. (Bug 168)
- A program stops with `CheckpointError` if another has saved the head meanwhile, and no longer overwrites that, even if it fails to read it. (Bugs 143 and 175)
- A training program stops before it replaces its head or submits, if its state folder cannot be locked. Do not share that folder between machines. (Bug 143)
- With `restore_head=False`, a SuperNode that restarts keeps its run's head. (Bug 171)
- With `restore_head=False`, a FLARE site resets its head at its first task of a job, even if that is not in the first round. (Bug 215)
- A saved head that the model's type cannot hold gives `CheckpointError`. An array of integers used to truncate it. (Bug 216)
- `SharedBase` raises `BadUpdate` if the model gains a tensor, or unties one, after it was made. Such a tensor used to be neither saved nor averaged. (Bug 219)
- Two models' loops no longer get each other's scores. `Scoring.score` requires the trained model's name, and all banks must upgrade to have scores. (Bug 221)
- A constant buffer of the base, such as an attention mask, no longer gets a round's noise. (Bug 223)
- A damaged `.steps` file withholds the bank's metrics, and fails no task. (Bug 173)
- A training loop goes on if the latest round expires during its download. (Bug 153)
- Diverged training does not overwrite the only copy of the head. `clip=True` also covers FedAdam's state and the norm limit.
- All sums of a summed model stay among the banks of its first, so make its quorum the whole roster. `Statistics(new_rows=True)` begins anew.
  Each bank signs their names, and nodes and key holders check them. A program that calls `submit` itself does that with `among=` or `--among`.
- In a summed model a bank keeps the model's first bound, so that an operator cannot probe its numbers. After a new shape with another bound, a program that
  calls `submit` itself names its bound with `bound=` or `--bound`.
- `moments` takes one round, and is right for times and dates. Metrics take any whole weight. Scores and metrics never mix two steps. A whole number
  takes two cells, so a large question may need a larger model. Earlier rounds of `Statistics` cannot be read by this version, and all banks must upgrade together.
- `Statistics` treats masked values and `NaT` as missing, and a share such as 0.07 as meant. Results for `datetime64` and `timedelta64` are now in seconds, and not in the array's own unit.
  It refuses a weight with a fraction, and an answer beyond its range.
  A metric that is infinite at one bank is NaN for all. (Bug 144)
- A Flower or FLARE task fails if tensors that are one array in `initial` differ after training, or if it returns only some of them. (Bug 154) One failed task no longer ends a run whose round waits for weight. (Bug 156)
- In Flower and FLARE, tensors that `initial` reads on demand, as `numpy.load` does, are no longer taken for tied. (Bug 181)
- After `model reshape`, programs of the old shape complete the open round. `describe --round` gives that round's pinned digest, and Go has `InitialDigestIn`. (Bug 187)
- A Flower or FLARE app with an added tensor gets `BadUpdate` until a round of its shape is open, and its checkpoint stays as it is. (Bug 207)
- A FLARE job goes on when one site's task fails. A job that is not built from `SealedSumRecipe` should give its `FedAvg` `ignore_result_error=True`. (Bug 190, in part)
- With `statistics=`, a FLARE site that missed the first sum no longer holds up the later rounds. (Bug 209)
- A complex parameter that is marked as shared is refused. It used to be left out of the average, with no error. (Bugs 208 and 211)
- `SharedBase` raises `BadRequest` if a load does not reach the model, as when `state_dict()` gives copies. It used to train on without the average. (Bug 197)
- `histogram` and `moments` no longer round whole numbers above 2^53 in an array of an integer type. (Bug 199)
- A Flower or FLARE task fails if a private tensor is a view of a shared one, such as its transpose or a slice. That used to overwrite every average. (Bug 202, in part)
- A Flower or FLARE task fails if its result lacks a private tensor. Return frozen ones too, or leave them out of `initial`. (Bug 203)
- With `max_lag`, `run` no longer waits for ever at a bank that misses `until_round`. (Bug 155)
- An optimizer with a privacy budget refuses a step that was not paid for, or that has less noise than was paid for. (Bug 145)
- Privacy noise comes from the operating system.

## Key holders and expelled banks

- With key holders, a bank that has fetched the latest round can submit to the next even if the nodes have lost its manifest. (Bug 176)
- The guide to new holder keys says how a bank sees the new cards before it consents to them. (Bug 100)
- Key holders that are away no longer use up a bank's eight uploads in a round: after four it gets `unavailable`. A round that is past its deadline takes a few more as time passes. (Bug 146, in part)
- Every share of a key is on several holders' disks. A holder with an old or rotten disk gets its shares and its last pledge back. Holders need about five times the disk.
- A bank sends its shares again while a closed round waits for the holders (`POST /v1/rounds/R/shares`).
- A holder keeps only its last few hundred pledges of each model, and goes on reading orders after a restore.
- `sealedsum-holder retire` deletes old keys, once no model can need them. Do not delete them by hand.
- Holders no longer stop after 64 rounds that they did not unmask, and a bank that invents rounds stops no other.
- `status`, `check` and a holder's `/readyz` say when a holder cannot write or refuses every upload, and the first two when it lacks its key.
- Holders pick up a renewed certificate within seconds, and `bank list` names those that have not.
- With key holders, all the banks of a round must have trained from the same result, so `max_lag` has no effect.
- After a revocation, a key that has been replaced takes no more uploads. `publish` abandons an open round under it that lacks its quorum, or waits for more weight.
- After a restore, or an override with `--first-round`, `round resume` needs the file that the authority writes with the new `key confirm`, and goes on only under the authority's newest key. Until then nodes name no key.
- No node can take another off a key holder's saved list, and a failed read no longer costs the shares that a holder keeps for others.
- A key holder drops a revoked node's addresses, so those keep no new node off its list. `round resume` refuses a retired authority's confirmation.
- A cluster can be restored onto an existing etcd whose keys have only just been deleted.
- Revoked banks can no longer have key holders delete a round, and invented rounds leave no files on a holder's disk.
- After a restore, key holders unmask no round whose banks were shown different results of a lost one.
- With key holders, the first round after a restore takes only banks that trained from the same result. An operator may have to suspend the others for a round. (Bug 47)
- With key holders, a bank can no longer stop a round by naming a result that no restore has lost. (Bug 139)
- With an existing etcd, a node that starts is not ready until two others have told it whether the cluster was restored. (Bug 45)
- A bank sends again only an encryption that it has signed. Its limit of 8 sketches also holds for calls that overlap. (Bugs 44 and 112)
- After a restore, `node refresh --from FILE` gives a kit the new addresses.
- With key holders, banks that had fetched a round which a restore lost can submit again.
- A bank's own terms and consents are in `choices.json`. Publishing an outdated file is refused as `stale`.
- Holders' pledges have a new form, so upgrade all holders together, between rounds.
- Once a bank has accepted a key with holders, it uploads under no earlier key that has none. Publish the key at once, and abandon the open round. (Bug 114)
- With the screen, a bank encrypts the same values at most 8 times for a round. Kept shares are not sent after the bank's terms have changed. (Bugs 112 and 113)
- Neither a fetch that failed, nor a node that shows the manifest of a lost round, lets the same values go to a second sum. A bank's state has the new folder `delivered`. (Bugs 128 and 129)
- A call that spans a restore fails as `unavailable`, and a bank that had fetched only lost rounds can fetch the restored one. (Bug 136)
- `export` takes two nodes' word for what there is to copy, and `backup` warns if its last round expires meanwhile. (Bug 133)
- Two calls at once cannot send the same values to two rounds, and a bank sends no piece again for a round in which it has signed nothing.
