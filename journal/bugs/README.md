# Bugs

Independent checks of commit 3bbdef7 found bugs 1 to 89, which are in order, worst first. Later numbers were found while those were being mended.
Independent testers of commit 5a25a4ca found 307 to 436, and those of release 0.1.0 found the bugs from 593 on. The testers are models.
Each file says how the bug showed, what caused it, how it was mended, which test shows it, what the mend cost, and what an independent attack on it found.
Whatever is still open is also in [the known issues](../../docs/known-issues.md), and what no code can fix is in [the limits](../limits.md).

| bug | what happened | state |
| --- | --- | --- |
| [1](01-revoked-node-replaces-the-ledger.md) | A revoked node replaces or deletes the ledger when an honest node restarts | partly mended; the rest is a limit |
| [2](02-a-disk-from-before-a-restore.md) | One disk from before a restore undid the restore | mended |
| [3](03-four-of-five.md) | Four of five voters went on, and lost what the fifth held | mended |
| [4](04-a-lost-majority.md) | Voters went on although a majority was empty, or an old log named too few of them | mended |
| [5](05-override-discards-a-voter.md) | An override discards a voter that is only slow, or acts months later | mended |
| [6](06-override-loses-writes.md) | An override that loses writes publishes the round without them, or a second time | mended |
| [7](07-evidence-of-a-loss.md) | Evidence of a loss on other disks, or in a node's own store, was ignored | partly mended; the rest is a limit |
| [8](08-a-fading-leader.md) | A leader that lost its links one by one took the ledger with it | mended |
| [9](09-large-first-round.md) | A large first round stops the restored cluster for good | mended |
| [10](10-one-node-spoils-the-backup.md) | One node empties or ruins the existing backup | mended |
| [11](11-forged-record-deletes-files.md) | One forged record makes honest nodes delete results and pieces | mended |
| [12](12-forged-summary.md) | With groups, one forged summary drops receipts or gets two sums signed | mended |
| [13](13-invented-or-deleted-receipt.md) | One node invents a receipt or deletes one, and the round publishes | mended for four nodes or more; the rest is a limit |
| [14](14-receipt-after-the-close.md) | Honest nodes give receipts in a round that they have published | mended for four nodes or more; the rest is a limit |
| [15](15-result-lost-though-banks-could-mend-it.md) | A published result is lost with two disks, although the banks could mend it | partly mended; the rest is a limit |
| [16](16-revocation-voids-partial-sums.md) | Revocation or expiry voids updates that are on three disks | mended; the rest is a limit |
| [17](17-interrupted-restore.md) | An interrupted restore cannot be repeated, and its advice loses rounds | mended |
| [18](18-safe-to-take-a-disk-away.md) | "Safe to take a disk away" lets the last sound copy go | mended |
| [19](19-aggregate-not-made-again.md) | A lost aggregate is not made again from its sum | mended |
| [20](20-old-disk-of-a-holder.md) | A key holder with an old or rotten disk never catches up | partly mended |
| [21](21-old-holder-key-deleted.md) | The guide to new holder keys destroys an added model's open round | mended |
| [22](22-old-authority.md) | An authority that was restored from a backup loses a key, and stops every round | partly fixed |
| [23](23-new-passphrase.md) | A new passphrase makes the newest keys unreadable, and `kit encrypt` leaves some in the clear | mended |
| [24](24-authority-commands.md) | The authority's commands are not durable, and corrupt its folder when run twice at once | mended |
| [25](25-diverged-head.md) | diverged training overwrote the only copy of a bank's head | mended |
| [26](26-old-values-in-new-tensors.md) | After a reshape of equal size, Go's `Submit` puts old values into the new tensors | mended |
| [27](27-old-limits.md) | After a reshape, `--clip` scales legal updates to the old limit | mended |
| [28](28-tolerance-above-the-promise.md) | The default tolerance exceeds 1e-3 for a bound above 800 | mended |
| [29](29-float64-updates.md) | F64 updates miss the tolerance | mended |
| [30](30-keys-and-shapes.md) | Rotations and shapes ignore each other's plans | mended |
| [31](31-statistics-after-a-reshape.md) | statistics were silently wrong after a reshape | mended |
| [32](32-deviations-and-averages.md) | deviations of times and dates were wrong, and `averages` dropped large banks | mended |
| [33](33-mixed-steps.md) | scores and metrics mixed different rounds | mended |
| [34](34-base-goes-backwards.md) | after a timeout the loop's base went backwards, with a false receipt | mended |
| [35](35-audit-passes-spoilt-backups.md) | `audit --export` passes backups that cannot be restored | mended |
| [36](36-operator-counts-a-revoked-node.md) | An operator's command counts a revoked node | mended |
| [37](37-list-of-models.md) | The list of models goes back to round 0 | mended |
| [38](38-bad-update-in-an-outage.md) | An outage makes a good update a `bad_update` | mended |
| [39](39-holders-reported-well.md) | Key holders that refuse every upload are reported as well | mended |
| [40](40-flare-server.md) | a FLARE server got each bank's trained weights in the clear | mended |
| [41](41-flower-server-sets-the-model.md) | a Flower server replaced the base and each bank's private head | mended |
| [42](42-flower-server-reads-metrics.md) | a Flower server read one bank's metrics | mended |
| [43](43-one-update-in-two-sums.md) | one update entered two sums, through a lying node, a kill or Ctrl-C | mended |
| [44](44-expelled-key.md) | Five ways back to an expelled bank's key | mended |
| [45](45-old-key-after-a-restore.md) | After a restore, rounds go on under an expelled bank's key | partly mended |
| [46](46-restore-erases-choices.md) | The guide to a restore erases the terms that a bank chose, and leaves out the holders | mended |
| [47](47-chosen-base.md) | With key holders, two nodes and a bank read an update | partly mended |
| [48](48-address-with-a-path.md) | A node's address can carry a path, or have no TLS | mended |
| [49](49-unconfirmed-request.md) | A request to join that nobody confirmed gets the banks' secret | mended |
| [50](50-count-of-frauds.md) | one operator read a bank's exact count of frauds | mended |
| [51](51-predictable-noise.md) | another bank could cancel the privacy noise | mended |
| [52](52-belief-in-another-group.md) | With groups, a published round is taken out of the chain against a bank's signed belief | mended |
| [53](53-callers-with-no-kit.md) | A caller with no kit shuts banks out | mended |
| [54](54-fork-around-an-abandoned-round.md) | one node forked around an abandoned round, and the two sums revealed an update | mended |
| [55](55-absence-shows-a-step.md) | leaving a bank out of one round shows its step to the other banks | open |
| [56](56-disks-fill-with-a-node-down.md) | With one of three nodes down, the disks fill and the rounds stop | mended |
| [57](57-pieces-fill-the-disks.md) | Pieces fill the disks, so that a round with its quorum never closes | mended |
| [58](58-training-after-a-restore.md) | after a restore, training could never start again | mended |
| [59](59-malformed-record.md) | One malformed record crashes honest nodes at every start | mended |
| [60](60-holder-stops-after-64-rounds.md) | A key holder that misses 64 openings refuses every later round | mended |
| [61](61-fast-clock.md) | A renewal from a fast clock makes every node unreachable | mended |
| [62](62-heavy-bank-holds-a-round.md) | One heavy bank holds a round open for ever, with no alert | mended |
| [63](63-external-etcd-fills-up.md) | Nothing compacts an external etcd, so the rounds stop after some weeks | mended |
| [64](64-long-chain-of-orders.md) | A restarted node never catches up with a long chain of orders | mended |
| [65](65-last-founder-with-an-empty-disk.md) | The last founder never catches up from an empty disk | mended |
| [66](66-lost-file-stops-backups-and-drains.md) | One file that is lost for good stops all backups and drains | mended |
| [67](67-new-authorities-with-holders.md) | Replacing the certificate authorities stops a federation with key holders | mended |
| [68](68-wrong-clock-dates-a-round.md) | One wrong clock spoils for good the round that it opens | mended |
| [69](69-a-frozen-removal.md) | Removing a cut-off voter froze the leader for up to 20 s | mended |
| [70](70-dead-connection.md) | A bank waits a minute on a dead connection to a sound node | mended |
| [71](71-marks-by-unreachable-nodes.md) | Unreachable nodes marked the sound ones down, and themselves up | mended |
| [72](72-hung-holder.md) | One holder's hung disk keeps the others from catching up | mended |
| [73](73-holder-back-before-the-close.md) | A holder that is back before the close is not caught up | mended |
| [74](74-revoked-pair-stops-holders.md) | A revoked node and a revoked bank stop all key holders | mended |
| [75](75-padded-certificate.md) | One bank pads its certificate to 1.5 MB | mended |
| [76](76-round-waits-for-revoked-banks.md) | With groups, a round waits for revoked banks | mended |
| [77](77-two-replicas-in-a-zone.md) | With groups and one node down, two replicas of a shard share a zone | fixed |
| [78](78-slow-link.md) | A slow link, or many replaced nodes, shuts a bank out | mended |
| [79](79-full-disk.md) | A bank's full disk costs it the round, even after it is freed | mended |
| [80](80-half-installed-keys.md) | A crash while new private keys arrive leaves a kit that does not open | mended |
| [81](81-restart-with-a-lag.md) | with `max_lag`, a restarted bank deadlocked the round | mended |
| [82](82-one-failed-task.md) | one failed Flower task ended the run | mended |
| [83](83-repeating-a-call.md) | `quantiles` and `moments` could not be repeated after an error | mended |
| [84](84-fedadam-at-the-bound.md) | FedAdam with `clip=True` stopped for good at the bound | mended |
| [85](85-older-data-folders.md) | Older data folders read as damaged | mended |
| [86](86-smaller-faults.md) | Seven smaller faults of the command | mended |
| [87](87-four-small-faults-in-python.md) | four smaller faults in Python | mended |
| [88](88-full-ledger.md) | A ledger at its quota cannot be emptied | mended |
| [89](89-metrics-ignore-groups.md) | Two metrics ignore groups | mended |
| [90](90-latest-round-zero-after-a-restore.md) | After a restore, the status gives 0 as the latest round | mended |
| [91](91-bound-as-a-probe.md) | one operator finds a bank's number by lowering a summed model's bound | mended |
| [92](92-misled-node-exits.md) | An honest node exits after it has heard only a revoked one | mended |
| [93](93-holders-after-a-restore.md) | With key holders, banks that saw a lost round cannot submit after a restore | mended |
| [94](94-copies-called-gone.md) | The status says that every copy of a piece is gone while its nodes are only starting | mended |
| [95](95-holder-orders-after-a-restore.md) | After a restore, a key holder reads no more orders | mended |
| [96](96-agreed-clock-runs-behind.md) | Right clocks date a round too early | mended |
| [97](97-lost-piece-not-noticed.md) | A bank does not notice that a published round has lost its piece | mended |
| [98](98-clipped-to-the-old-key.md) | after a rotation to a larger bound, Python clipped legal values to the old one | mended |
| [99](99-banks-programs-after-a-restore.md) | After a restore onto other addresses, a bank's program never finds the cluster | fixed |
| [100](100-consent-to-unseen-cards.md) | The guide had banks consent to new holder keys that they could not yet see | mended |
| [101](101-read-only-kit-loses-its-renewal.md) | A node with a read-only kit loses its renewal with its disk | partly fixed |
| [102](102-holders-list-of-nodes.md) | One node's word overwrote a key holder's list of nodes | mended |
| [103](103-failed-read-at-a-holder.md) | A failed read made a key holder overwrite other holders' shares | mended |
| [104](104-two-overrides-at-once.md) | Two nodes that are told to override both do so | mended |
| [105](105-refresh-believes-one-node.md) | `node refresh` replaces a kit's addresses on one node's word | mended |
| [106](106-waiting-to-confirm-a-lost-receipt.md) | A bank waits out all its patience to confirm a receipt whose round was given up | mended |
| [107](107-health-check-grows.md) | A node's health check grew with every round | mended |
| [108](108-bound-raised-after-an-unused-key.md) | a bank that had not yet used a new key refused values within a raised bound | mended |
| [109](109-round-passed-over.md) | A forged head takes a published round out of the chain | mended |
| [110](110-planned-disks-fill-in-slow-rounds.md) | With one of three nodes dead and slow rounds, disks of the planned size can still fill | mended |
| [111](111-failed-read-overwrites-revocations.md) | A failed read makes an operator's command overwrite the kit's file of revocations | mended |
| [112](112-sketched-without-end.md) | Nodes have one update sketched until it can be read | mended |
| [113](113-kept-shares-with-old-terms.md) | Kept shares are sent under terms that the bank has given up | mended |
| [114](114-kept-from-the-holders.md) | Nodes keep a bank from the key holders that it has accepted | mended, but not for holders that are replaced |
| [115](115-a-link-that-freezes.md) | A bank whose slow link freezes for seconds sends its pieces again, and can miss the round | mended, up to about 25 s |
| [116](116-deleted-ledger-is-replayed.md) | A node replayed a ledger that had been deleted from an existing etcd | mended |
| [117](117-waiting-for-a-removed-node.md) | Voters with old disks wait for a removed node | partly fixed |
| [118](118-metrics-mixed-with-a-question.md) | a bank's metrics could be mixed with the others' question, and then read | mended |
| [119](119-far-round-stops-statistics.md) | a server that named a far round stopped a bank's statistics | mended |
| [120](120-a-rush-holds-a-straggler-back.md) | At overloaded nodes, a rush of small updates holds back a straggler that began first | mended |
| [121](121-previous-log-fills-the-disk.md) | A voter that catches up on a full disk never votes again | mended |
| [122](122-no-leader-after-rot.md) | The ledger has no leader after rot at three voters in turn | mended |
| [123](123-witness-forgotten-after-a-restore.md) | After a restore, a forger can have a witness forgotten | mended |
| [124](124-export-overwrites-a-backup.md) | An export overwrites the index of a backup that it cannot read | mended |
| [125](125-a-piece-is-written-twice.md) | A piece that arrives twice at once takes its room twice | mended |
| [126](126-voucher-lapses-after-a-renewal.md) | A voucher lapses though its node's certificate was renewed | mended |
| [127](127-a-node-misses-its-renewal.md) | A node misses its renewal for good | mended |
| [128](128-failed-fetch-frees-values.md) | A fetch that failed frees values for a second sum | mended |
| [129](129-lost-round-passes-for-published.md) | One node passes a lost round off as published, and its values go to a second sum | mended |
| [130](130-forged-links.md) | Honest nodes vouch for a round that names a manifest which was never published | mended |
| [131](131-a-node-sleeps-through-an-override.md) | A node that sleeps through an override answers from the lost ledger | mended |
| [132](132-lost-before-it-retired-stops-backups.md) | A round that is lost before it retires stops all backups | mended |
| [133](133-backup-believes-expired.md) | One node has a backup leave out a result, with no warning | mended |
| [134](134-a-stolen-keys-word-outlives-it.md) | What a thief has said with a node's key outlives that key's revocation | mended |
| [135](135-deleted-order-goes-unnoticed.md) | An order that is deleted from the ledger can go unnoticed | mended for four nodes or more, but for one case after an override, and some revocations of nodes |
| [136](136-a-call-that-spans-a-restore.md) | A bank's call that spans a restore can get `verification_failed` | mended |
| [137](137-nodes-behind-narrow-links.md) | Behind narrow links, nodes keep taking each other for stopped, and no upload finishes | mended |
| [138](138-revocation-put-back-leaves-acks-valid.md) | A node's revocation that is put back leaves its acks valid | mended |
| [139](139-a-bank-names-a-lost-result.md) | One bank stops a round by naming a lost result | partly fixed |
| [140](140-a-false-compaction.md) | A false word on compaction stalls a node until it restarts | mended |
| [141](141-a-new-key-undoes-a-reshape.md) | A new key undoes a reshape that is ordered at the same time | mended |
| [142](142-key-of-a-late-bank.md) | `publish` takes a key that a revoked bank was dealt after the rotation | mended |
| [143](143-older-program-overwrites-the-head.md) | An older copy of a program overwrote the newer head | mended |
| [144](144-wrong-statistics.md) | Statistics gave wrong numbers for some kinds of input | mended |
| [145](145-noise-changes-between-batches.md) | The privacy budget undercounted when the noise changed between batches | partly fixed |
| [146](146-uploads-used-up.md) | After an outage of key holders, every bank is forbidden and the round never closes | fixed |
| [147](147-fedadam-turned-on-loses-training.md) | Turning FedAdam on threw away all training | mended |
| [148](148-advice-of-a-node-that-stops.md) | A node that stops for its ledger says that it is ready, and advises giving up rounds | mended |
| [149](149-restore-from-a-backup-with-no-round.md) | After a restore from a backup with no round, training could never start | mended |
| [150](150-straggler-after-a-restore.md) | After a restore, a straggler waited for the round that needed it | mended |
| [151](151-a-rotten-index.md) | One flipped bit in a backup's index passes the audit, and spoils the restored cluster | mended |
| [152](152-no-backup-of-new-authorities.md) | A backup of the authority that follows the guides is useless after new certificate authorities | mended |
| [153](153-latest-round-expires-during-download.md) | A loop ended when the latest round expired during its download | mended |
| [154](154-false-ties.md) | Tensors that only started as one array were taken for tied, and overwritten | mended |
| [155](155-late-for-the-last-round.md) | With max_lag, a bank that was slow in the last round waited for ever | mended |
| [156](156-flower-round-waits-for-weight.md) | One failed task ended a Flower run whose round waited for weight | mended |
| [157](157-stale-genesis.md) | A disk from just after `sealedsumd restore` never catches up | mended |
| [158](158-fetch-gives-up-before-the-resume.md) | A fetch gives up at once between a restore and the resume | mended |
| [159](159-old-certificate-on-busy-connections.md) | After new private keys and `revoke --serial`, a running member keeps calling with its old certificate | mended |
| [160](160-a-newcomer-cannot-start.md) | A bank that replaces an expelled one cannot start by itself, if the quorum needs it | a limit, with a way out |
| [161](161-three-faults-of-the-operators-tools.md) | Three faults of the operator's tools: a refused key, an unlisted renewal and a backup's false alarm | mended |
| [162](162-no-second-other.md) | With two nodes left, one that loses its disk waits for ever | mended |
| [163](163-an-order-outlived-by-a-round.md) | A new key or shape is never ordered while rounds are short | mended |
| [164](164-a-failed-read-of-the-kit.md) | A node exits if its disk fails a read of its kit | mended |
| [165](165-restore-during-a-fetch-of-the-latest.md) | A straggler that was fetching the latest round never noticed a restore | mended |
| [166](166-one-nodes-word-of-an-empty-backup.md) | One node's word of a restore set a bank back to the initial weights | mended |
| [167](167-fedadam-turned-on-is-not-heard-of.md) | A program could not start after FedAdam was turned on or off | mended |
| [168](168-fedadam-after-a-restore.md) | With FedAdam, a restore took the model back to the backup's base | mended |
| [169](169-revoked-during-publish.md) | A key counts as clean if its bank is revoked during `publish` | mended |
| [170](170-fedadam-after-a-restore.md) | The same as bug 168, found a second time | mended |
| [171](171-flower-resets-the-head.md) | Flower resets the head when a SuperNode restarts | mended |
| [172](172-one-model-too-large.md) | A model that is too large for the disks makes every node unfit | mended |
| [173](173-five-smaller-faults.md) | Five smaller faults from the testers' leads | mended |
| [174](174-room-for-another-models-sums.md) | One model's results use up the room for another's sums | mended |
| [175](175-a-failed-read-of-the-head.md) | One failed read let an older program overwrite the newer head | mended |
| [176](176-a-lost-manifest-stops-holders.md) | With key holders, a lost manifest stops every later round | partly fixed |
| [177](177-the-second-of-two-voters.md) | With two voters after an override, one lost disk costs the open round | fixed |
| [178](178-nearly-full-nodes-keep-their-shards.md) | With several models, nearly full nodes keep their shards, and the rounds stop | mended |
| [179](179-a-round-that-closed-beside-other-orders.md) | A round that closed beside a node with other orders never published | mended |
| [180](180-a-stalled-model-stops-the-others.md) | A model that fills the disks and lacks its quorum stops the others | mended |
| [181](181-tensors-read-on-demand.md) | Tensors that are read on demand were taken for tied | mended |
| [182](182-short-copy-starves-the-full-manifest.md) | A bank's short copy keeps a lost manifest from being made again | mended |
| [183](183-a-voter-that-missed-an-override.md) | A voter that missed an override publishes a round again | partly mended; the rest is a limit |
| [184](184-room-that-is-kept-stops-a-small-model.md) | The room that is kept for one model's sums stops a small model | partly mended |
| [185](185-stricter-terms-hide-the-base.md) | After stricter terms, a bank could not fetch the latest base | closed, with a limit |
| [186](186-an-open-kit-ignores-new-terms.md) | A Go program that kept its kit open ignored `terms accept` and `model accept` | mended |
| [187](187-the-open-round-after-a-reshape.md) | After a reshape, no Flower or FLARE app could complete the open round | mended |
| [188](188-an-order-that-is-held-back.md) | A node that holds an order back has `publish` undo a reshape, or order a revoked bank's key | mended |
| [189](189-a-reshape-believes-one-node.md) | `model reshape` takes the limits that it keeps from one node | mended |
| [190](190-one-site-ends-a-flare-job.md) | In FLARE, one site's failed task ended the whole job | mended |
| [191](191-a-kept-node-has-the-old-founders.md) | A node that is kept for a restore goes on with the old founders | mended |
| [192](192-two-processes-with-one-vote.md) | Two processes of one voter share its vote, and a round publishes twice | mended |
| [193](193-a-superseded-node-says-it-is-ready.md) | A node that another process has superseded goes on as ready, and no bank gets a receipt | partly fixed |
| [194](194-a-leading-zero.md) | The commands read a number with a leading zero as octal | mended |
| [195](195-the-ledger-keeps-an-old-certificate.md) | The ledger keeps an old certificate if the kit becomes read-only or writable while the node runs | mended on Linux |
| [196](196-commands-run-as-root.md) | An override or a restore that is run as root keeps the node from starting | mended |
| [197](197-a-state-of-copies.md) | `SharedBase` loaded nothing into a model whose `state_dict()` gives copies | mended |
| [198](198-another-federations-ledger.md) | Nodes take another federation's ledger for their own, and expire its rounds | partly fixed; the rest is a limit |
| [199](199-long-whole-numbers.md) | `Statistics` rounded whole numbers above 2^53 | mended |
| [477](477-long-decimals-are-rounded.md) | `Statistics` rounds long decimals | fixed |
| [200](200-a-burst-starves-the-ledger.md) | A burst at nodes that are short of processor time starves the ledger, and no bank gets a receipt | partly fixed |
| [201](201-read-only-kits-and-other-formats.md) | Three small faults of read-only kits, and of kits of another format | mended |
| [202](202-a-transposed-tie.md) | In Flower and FLARE, a private view of a shared tensor overwrote every average | fixed |
| [203](203-a-result-without-the-head.md) | A FLARE script that sent only its base lost its head in every round | mended |
| [204](204-new-keys-cut-a-node-off.md) | New private keys cut a node with a read-only kit off the ledger for up to a minute | mended |
| [205](205-a-full-stop-and-a-lost-renewal.md) | With read-only kits, a full stop and one lost disk stop the cluster for good | mended |
| [206](206-signatures-of-a-record-that-is-put-back.md) | A record that is put back hides the signatures of all groups but one | mended |
| [207](207-an-early-app-keeps-a-shared-tensor.md) | An app of the new shape that started early took an added tensor for private | mended |
| [208](208-a-complex-parameter.md) | A complex parameter that was marked as shared was never averaged | mended |
| [209](209-a-late-site-holds-up-a-flare-job.md) | In FLARE, a site that missed the first sum of metrics held up every later round | mended |
| [210](210-waiting-for-signatures-that-no-node-has.md) | A node waits for signatures that no node has | partly fixed |
| [211](211-a-copied-complex-parameter.md) | A shared complex parameter that a hook copies is never averaged | mended |
| [212](212-a-draft-goes-beside-a-rotten-file.md) | A node deletes a sound draft beside a finished file that has rotted | mended |
| [213](213-a-database-that-is-cut-short.md) | A running voter crashes if its database is cut short | open |
| [214](214-a-new-replica-deletes-its-pieces.md) | A new replica deletes the pieces that it has just fetched | mended |
| [215](215-a-late-flare-site-keeps-its-head.md) | With `restore_head=False`, a FLARE site that missed the first round kept its old head | mended |
| [216](216-a-head-cut-down-to-integers.md) | A saved head was cut down to the untrained model's type | mended |
| [217](217-rot-just-as-a-round-publishes.md) | Rot on two disks takes the sum of a round that has just published | mended |
| [218](218-a-renewal-for-an-expelled-bank.md) | A restored authority's renewal gives an expelled bank the newest key | partly fixed |
| [219](219-a-tensor-that-comes-late.md) | `SharedBase` neither saved nor averaged a tensor that the model gained later | mended |
| [220](220-a-drained-name-comes-back.md) | A restore brings back a name that was drained after the backup | partly fixed |
| [221](221-another-models-scores.md) | Two models' loops got each other's scores | mended |
| [222](222-a-node-without-a-vote-believes-a-thief.md) | A node without a vote follows a revoked node, though it knows of one that has the revocation | mended |
| [223](223-noise-in-a-mask.md) | One round's noise removed an attention mask | mended |
| [224](224-two-processes-on-one-data-folder.md) | Second processes on the nodes' data folders replace the ledger | mended |
| [225](225-a-newer-backup-after-a-resume.md) | Banks refuse the rounds that a second restore brings back | fixed |
| [226](226-two-lost-disks-in-the-workloads.md) | Workloads that lose two disks can fail by their timing | mended |
| [227](227-one-ledger-with-two-origins.md) | A founder that is initialized again gives one ledger two origins, and the next full stop needs an operator | mended |
| [228](228-small-moves-never-add-up.md) | Small moves never add up in a tensor that most banks keep exact | mended |
| [229](229-two-revocations-back-to-back.md) | Two revocations back to back stop a ledger of three voters | fixed |
| [230](230-new-orders-on-an-old-chain.md) | A node with a disk from before a restore adds new orders to its old chain | fixed |
| [231](231-ages-added-to-amounts.md) | `Statistics` added one bank's ages to another's amounts | mended |
| [232](232-metrics-that-vanished.md) | Metrics vanished on their way to the framework's server | mended |
| [233](233-layers-swapped-names.md) | A `NumPyClient`'s layers swapped names if `initial` came from a file | mended |
| [234](234-a-restore-lets-an-expelled-bank-back-in.md) | A restore lets an expelled bank back in | partly fixed |
| [235](235-a-resume-beside-a-running-cluster.md) | A resume goes ahead beside a running cluster, or with a round that was used | partly fixed |
| [236](236-negative-variances-from-files.md) | Noise made running variances negative, and a real ResNet gave only NaN | mended |
| [237](237-stale-without-after.md) | A stale update got a receipt when `--after` was left out | fixed |
| [238](238-tolerance-coarsened-in-silence.md) | A large bound coarsened the tolerance in silence | mended |
| [239](239-a-parameter-named-like-a-statistic.md) | A parameter named like a running statistic is never averaged | mended |
| [240](240-a-buffers-variance-turns-negative.md) | Noise or FedAdam makes a scaler's variance negative | mended |
| [241](241-an-additive-mask-is-clipped.md) | An additive mask is refused or clipped | mended |
| [242](242-ranks-part.md) | Only one rank of DistributedDataParallel gets the average | mended |
| [243](243-half-precision-loses-a-bank.md) | In bfloat16 a lighter bank's training is lost | mended |
| [244](244-a-restart-overwrites-the-frozen-model.md) | A restart replaces a newer frozen model with the old one | mended |
| [245](245-late-for-round-1.md) | An update that misses round 1 is dropped despite max_lag | mended |
| [246](246-new-keys-lose-the-last-update.md) | New private keys make the last update unreadable | mended |
| [247](247-a-moved-tensor-resets-the-head.md) | A new shape that moves a tensor between base and head resets the head | mended |
| [248](248-unrelated-initial-models.md) | Unrelated initial models are averaged | partly fixed |
| [249](249-a-damaged-note-is-overwritten.md) | A node overwrites its damaged notes, and says that it is well | mended |
| [250](250-a-learner-holds-up-a-cold-start.md) | A learner that has missed its promotion holds up the ledger for good | mended |
| [251](251-a-split-makes-voters-give-up-their-cluster.md) | Voters that were only split give up their cluster, and then need one that is dead | mended |
| [252](252-a-bank-that-came-and-went-after-the-backup.md) | A restored cluster goes on under the key of a bank that came and went after the backup | mended |
| [253](253-a-backbone-that-is-not-marked-frozen.md) | A restart replaces a newer pretrained model that is not marked as frozen | fixed |
| [254](254-values-just-below-zero.md) | The care for variances spoils values that are just below zero | mended |
| [255](255-a-clipped-constant-is-loaded.md) | A bank loads the clipped stand-in of a constant | mended |
| [256](256-a-common-start-is-refused.md) | Banks that started alike are told that they did not | mended |
| [257](257-voters-reach-different-processes.md) | A cold start never ends while voters have connections to different processes of one node | mended |
| [258](258-removing-noise-passes-the-tolerance.md) | Raising a variance or equalizing a tied pair passes the tolerance | mended |
| [259](259-an-operator-shares-a-local-tensor.md) | One operator can have a tensor sent that was to stay at the bank | mended |
| [260](260-outdated-local-tensors.md) | A fetch puts back the local tensors of an older update | mended |
| [261](261-trained-tensors-taken-for-buffers.md) | Complex, packed or two-valued weights are taken for buffers, and never averaged | mended |
| [262](262-a-checkpoint-without-its-hashes.md) | A checkpoint that is restored alone goes on with other frozen tensors | mended |
| [263](263-a-healed-witness-says-nothing.md) | A witness that has healed says that it has seen nothing | mended |
| [264](264-a-healed-node-forgets-its-voucher.md) | A later handover makes a healed node forget its own voucher | mended |
| [265](265-healed-by-nobody.md) | In a cluster that was ever restored, a node can heal with no answer | mended |
| [266](266-an-added-model-counts-too-few-nodes.md) | An added model does not count the nodes that the first has met | mended |
| [267](267-narrow-links-are-filled-unevenly.md) | Behind narrow links, one node takes far more than its share of the copies | mended |
| [268](268-a-deaf-bank-shuts-the-door.md) | A bank that does not read its answers keeps a node's door shut | mended |
| [269](269-an-idle-door-is-slow-to-open.md) | An idle node takes 8 s to let in 500 banks that send nothing yet | mended |
| [270](270-one-slow-node-shuts-other-doors.md) | One slow node holds banks up at the other nodes | mended |
| [271](271-a-straggler-is-slowed-by-full-links.md) | Behind full links between nodes, a straggler takes up to three times its own time | mended |
| [272](272-dead-nodes-still-count.md) | A cluster that has lost nodes for good stops at its next fault | the status is mended; the wait is a limit |
| [273](273-a-trained-mask-is-never-averaged.md) | A trained tensor that looks like a constant is never averaged | fixed |
| [274](274-a-duplicate-that-nobody-checked.md) | One node can tell a bank that it has a receipt, before it has uploaded | mended |
| [275](275-a-revoked-witness-binds-nobody.md) | An honest node that is revoked in mid-round takes its testimony with it | mended |
| [276](276-a-sum-that-lacks-pieces-keeps-the-memory.md) | A sum that lacks pieces keeps the memory that other shards wait for | mended |
| [277](277-a-forged-deadline.md) | One node can close a round early, once it has its quorum | partly fixed |
| [278](278-safe-without-a-snapshot.md) | The status calls a disk safe to take away while it has the only sound snapshot | mended |
| [279](279-initial-weights-that-no-node-got.md) | A model is added, and no node has its initial weights | mended |
| [280](280-a-killed-fetch-leaves-a-file.md) | Each killed fetch leaves part of a model for good | mended |
| [281](281-new-shards-beside-an-old-file.md) | A fetch writes shards beside an old file that is loaded instead | mended |
| [282](282-a-bank-of-only-an-added-model.md) | A bank that is enrolled only in an added model cannot open it | fixed |
| [283](283-a-joining-node-is-taken-for-the-old-cluster.md) | A node that is joining is taken for the old cluster | mended |
| [284](284-initial-weights-at-the-nodes.md) | The nodes could read a model's initial weights | mended |
| [285](285-slow-sums-leave-two-copies.md) | Slow sums leave an update on two disks for over 10 s | fixed |
| [286](286-a-trained-tensor-named-like-a-statistic.md) | The command never averages a trained tensor that is named like a running statistic | fixed |
| [287](287-a-fetch-leaves-a-mix-of-rounds.md) | A fetch into the model that is cut short leaves a mix of two rounds | mended |
| [288](288-clipping-moves-a-pretrained-weight.md) | Clipping moves a weight that was beyond the bound before training | mended |
| [289](289-snapshots-with-too-few-copies.md) | A drain, scattered rot or one disk could lose the snapshot of the base | mended; the rest is a limit |
| [290](290-infinity-in-float16.md) | An infinite value became a half in float16 | mended |
| [291](291-a-waiting-bank-skips-the-queue.md) | A waiting bank leaves the queue by way of another group's node | mended |
| [292](292-a-standby-waits-without-a-piece.md) | A large round's standby puts off the last sum though it lacks a piece | mended |
| [293](293-a-lost-model-is-added-again.md) | A model that a restore has lost can be added again under its name | partly fixed |
| [294](294-a-newly-shared-tensor-is-rounded.md) | A fetch into a 16-bit model rounds a float32 tensor that has become shared | mended |
| [295](295-a-repeated-recover-begins-again.md) | A repeated `recover` makes the nodes begin again | mended |
| [296](296-an-audit-passes-a-wrong-spare-signature.md) | An audit passes a manifest with a wrong spare signature | mended |
| [297](297-four-nodes-count-as-five.md) | Four nodes count as five while one is replaced | mended |
| [298](298-the-status-counts-too-few-receipts.md) | With groups, the status can count too few receipts | mended |
| [299](299-the-lab-writes-over-a-nodes-stack.md) | The lab's full disk can write over a node's stack | fixed |
| [300](300-ties-in-a-model-of-differences.md) | A model of differences ties weights that are trained apart, and parts tied ones | mended |
| [301](301-a-log-variance-stays-at-zero.md) | A trained `log_var` cannot leave zero by small steps | mended |
| [302](302-a-newly-shared-tensor-is-not-voided.md) | A fetch that is cut short leaves the old values in a tensor that has become shared | mended |
| [303](303-a-checkpoint-lacks-trained-tensors.md) | A resumed Trainer sets back what its checkpoint lacks | mended |
| [304](304-a-slow-read-splits-an-outage.md) | An outage can count towards the deadline while some nodes run on | mended |
| [305](305-a-repeated-recover-names-a-sound-node.md) | A repeated `recover` is refused, and names a sound node | fixed |
| [306](306-pruning-deletes-a-removed-model.md) | Pruning deletes the last backup of a removed model | mended |
| [307](307-a-receipt-before-the-third-disk.md) | On steady slow links, a receipt comes long before the third disk | fixed |
| [308](308-a-late-third-copy-in-a-large-round.md) | In a large round, a late third copy is passed over and no bank waits | fixed |
| [309](309-a-sudden-load-after-a-receipt.md) | A sudden load just after a receipt leaves the update on two disks | fixed |
| [310](310-a-fetched-round-on-two-disks.md) | A round that a bank has fetched is lost with two disks | fixed while three nodes work; the rest is a limit |
| [311](311-a-pause-leaves-three-votes.md) | After a site's pause five nodes have three votes, and two lost disks cost the open round | fixed |
| [312](312-a-duplicate-forgets-its-key.md) | After a receipt that came as `duplicate`, a bank can go back to an expelled bank's key | fixed |
| [313](313-sites-in-turn-stop-the-ledger.md) | A site or node goes silent just after another has returned, and the ledger stops | fixed |
| [314](314-an-unreadable-disk-counts.md) | A disk that fails every read is called verified, and another safe to remove | fixed |
| [315](315-a-lone-zone-is-not-large.md) | A node alone in its zone has a large round's sums, and pieces get two copies | fixed |
| [316](316-a-signer-without-its-disk.md) | A sum's signer that has lost its disk still counts as a copy | fixed |
| [317](317-expiry-takes-the-model.md) | expiry deletes the rounds that the snapshot needs | fixed |
| [318](318-a-rotten-pin.md) | `--reread` says safe though the snapshot's pin is corrupt | fixed |
| [319](319-an-unread-pin.md) | one failed read hides the last snapshot | fixed |
| [320](320-a-step-back-to-a-useless-snapshot.md) | a keeper deletes a repairable snapshot for a useless older one | fixed |
| [321](321-lost-rounds-count-twice.md) | after a restore, lost rounds count twice | fixed |
| [322](322-a-second-base-is-ignored.md) | a second `base` is ignored | fixed |
| [323](323-a-loop-checks-the-wrong-base.md) | after a restore, a loop checks and clips its move against the wrong base | fixed |
| [324](324-a-handed-base-outvotes-the-others.md) | newcomers erase the outer momentum | fixed |
| [325](325-small-moves-are-dropped.md) | small moves are dropped in every round | fixed |
| [326](326-a-tensor-named-like-a-variance.md) | a trained tensor with `var` in its name never leaves zero | fixed, unless a model fills its last ciphertext |
| [327](327-first-values-that-differ.md) | a new shape whose first values differ ends the model | fixed |
| [328](328-two-rounds-pass-the-step-bound.md) | two rounds' training passes the step bound at every start | fixed |
| [329](329-newcomers-never-get-the-base.md) | newcomers who are half of each round never get the base | fixed |
| [330](330-stricter-terms-block-the-replay.md) | after stricter terms, a bank without state cannot catch up | fixed |
| [331](331-buffers-need-no-consent.md) | one operator can turn the outer optimizer off | fixed |
| [332](332-a-failed-read-deletes-a-base.md) | one failed read makes a bank delete its base | fixed |
| [333](333-an-unread-note-frees-a-base.md) | an unreadable note lets `fetch` delete the base in use | fixed |
| [334](334-an-interrupted-gift.md) | an interrupted snapshot counts as given | fixed |
| [335](335-small-frozen-tensors-get-noise.md) | small frozen tensors get noise | fixed |
| [336](336-a-tight-tolerance-and-large-weights.md) | a tight tolerance is missed for large weights | fixed |
| [337](337-a-corrupt-object-stays.md) | One corrupt bit spoils every later encrypted backup, and `--keep` deletes the last good one | fixed |
| [338](338-a-backup-lacks-the-model.md) | A backup after a new shape lacks the model, says nothing, and replaces the good one | fixed |
| [339](339-a-backup-without-the-keepers.md) | A backup that cannot reach the keepers succeeds without the model | fixed |
| [340](340-an-earlier-index-destroys-the-newest.md) | The manual's way to read an earlier backup destroys the newest | fixed |
| [341](341-a-restore-stops-at-a-removed-model.md) | After `model remove`, no restore ends, and other models' lost orders are dropped | fixed |
| [342](342-a-delayed-command-undoes-an-order.md) | A delayed command gives its order again, and undoes a later confirmed one | fixed |
| [343](343-an-old-backup-repeats-no-order.md) | A restore from a backup of 51b61273 repeats no lost order | fixed |
| [344](344-a-migration-drops-a-model.md) | `migrate` drops a model that was added after the backup | fixed |
| [345](345-a-readers-serial-costs-a-round.md) | Revoking a reader's serial number abandons the open round with its receipts | fixed |
| [346](346-a-backup-without-the-model-passes.md) | The audit, the rehearsal and the restore pass a backup that lacks the model | fixed |
| [347](347-a-restore-calls-a-bad-backup-good.md) | A restore says "passed its audit" of a backup that fails it, and omits a saved round | fixed |
| [348](348-a-rehearsal-fails-a-good-backup.md) | A rehearsal fails a backup that restores well | fixed |
| [349](349-an-audit-of-another-model.md) | `audit --model default` passes another model's export | fixed |
| [350](350-an-expelled-bank-returns.md) | After a restore, an expelled bank can be enrolled again, and reads new rounds | fixed |
| [351](351-holders-read-no-orders.md) | After new authorities, key holders read no orders, keep shares and cannot retire a key | fixed |
| [352](352-a-restore-under-lost-terms.md) | A restore resumes under terms that the banks no longer accept | fixed |
| [353](353-a-key-before-its-roster.md) | A restore publishes a lost key before the orders that it was planned for | fixed |
| [354](354-one-model-stops-all-backups.md) | One model stops the backups of all | fixed |
| [355](355-a-migration-refuses-a-lost-round.md) | `migrate kit` refuses every bank that saw a round which a restore lost | fixed |
| [356](356-a-migration-loses-letters.md) | A migration loses the keys that banks had not picked up | fixed |
| [357](357-a-repeated-recover.md) | A repeated `recover` advises `--gone` for sound nodes | fixed |
| [358](358-a-first-round-that-was-used.md) | `recover` takes a first round that was used, and the lossless recovery is then refused | fixed |
| [359](359-a-killed-backup-mixes-two-times.md) | A killed backup leaves a folder with two times in it | fixed |
| [360](360-a-failed-run-spoils-the-plain-copy.md) | A failed run spoils the plain copy in the state folder | fixed |
| [361](361-an-export-into-an-encrypted-backup.md) | An export goes into an encrypted backup's folder, and stops the job | fixed |
| [362](362-a-struck-off-name-is-dealt.md) | A struck-off operator, reader or holder can be dealt again | fixed |
| [363](363-a-cap-ends-a-suspension.md) | `bank cap` ends a suspension | fixed |
| [364](364-a-dry-run-passes-a-refused-file.md) | `publish --dry-run` passes files that `publish` refuses | fixed |
| [365](365-no-new-node-after-a-migration.md) | After a migration, `deal --add` of a node fails | fixed |
| [366](366-a-holder-without-its-data.md) | A key holder with an empty disk cannot be migrated | fixed |
| [367](367-wrong-advice-after-a-migration.md) | With key holders, a migration tells banks to send again what is then rightly refused | fixed |
| [368](368-a-fetch-sets-the-head-back.md) | `fetch(into=...)` sets a trained private head back | fixed |
| [369](369-a-private-adapter-is-uploaded.md) | A private LoRA adapter is uploaded, and overwritten | fixed |
| [370](370-the-budget-pays-for-another-rate.md) | The privacy budget charges 0.26 for an epsilon of 2.58 | fixed |
| [371](371-noise-of-adaptive-clipping.md) | Some noise of adaptive clipping follows `torch.manual_seed` | fixed |
| [372](372-a-resume-resets-private-layers.md) | A Trainer's resume resets private layers with no error | fixed |
| [373](373-a-checkpoint-is-taken-for-the-base.md) | A resumed checkpoint is taken for the base | fixed |
| [374](374-the-weight-of-a-stream.md) | A DDP bank that streams its data sends one rank's share as its weight | fixed |
| [375](375-initial-races-the-flare-script.md) | In FLARE, `initial` races the script, and round 1 blends unrelated models | fixed |
| [376](376-a-trained-mask-in-a-loop.md) | A trained mask is never averaged | fixed |
| [377](377-a-bank-with-receipts-is-taken-for-new.md) | A bank that has lost its checkpoint goes on with an untrained head | fixed |
| [378](378-weights-in-a-subfolder.md) | Trained weights in a subfolder are never averaged | fixed |
| [379](379-a-missing-category-is-counted.md) | `Statistics` counts a missing category as -9.2e18 | fixed |
| [380](380-durations-beside-numbers.md) | Durations beside numbers lose their unit | fixed |
| [381](381-a-far-date-wraps.md) | 9999-12-31 becomes a day in 1816 | fixed |
| [382](382-an-old-configuration-stays.md) | A folder that is fetched into twice keeps its old configuration | fixed |
| [383](383-two-callbacks.md) | With two callbacks, a restart sends an old base as a new one | fixed |
| [384](384-the-best-checkpoint-is-sent.md) | With `load_best_model_at_end`, an old checkpoint goes to the last round | fixed |
| [385](385-a-mix-of-two-checkpoints.md) | A folder that is being saved gets a receipt as a mix of two checkpoints | fixed |
| [386](386-a-local-twin-overwrites-the-average.md) | A local twin overwrites the average | fixed |
| [387](387-names-that-differ-by-module.md) | Layers whose names differ by `module` get each other's statistics | fixed |
| [388](388-lazy-bfloat16-is-cut.md) | A bfloat16 `LazyTensor` cuts values towards zero | fixed |
| [389](389-train-again-spoils-round-1.md) | Ctrl-C and `train()` again at one bank in round 1 stops every bank | fixed |
| [390](390-a-trainer-never-ends.md) | A restarted or late Trainer waits for ever after the last round | partly fixed |
| [391](391-no-resume-in-round-1.md) | With differences, a Trainer cannot resume in round 1 | fixed |
| [392](392-a-trained-head-is-called-untrained.md) | After a resume, the trained head is marked as never trained | fixed |
| [393](393-another-rank-hangs.md) | If only a rank other than the first makes `SharedBase`, all hang with no message | fixed |
| [394](394-ranks-after-gc-freeze.md) | After `gc.freeze()`, each rank acts as a bank of its own | fixed |
| [395](395-fedprox-under-fsdp2.md) | `proximal_term` raises `TypeError` under FSDP2 | fixed |
| [396](396-a-settled-constant-stays-refused.md) | After the reshape that a refusal asks for, every bank is still refused | fixed |
| [397](397-a-killed-submit-takes-the-room.md) | One killed submit leaves no room for a fetch | fixed |
| [398](398-a-tied-model-needs-more-room.md) | A tied model needs more room than is promised | fixed |
| [399](399-different-starts-give-the-blend.md) | Banks with different `start=` get the blend, and no `BadUpdate` | fixed |
| [400](400-a-checkpoint-on-sigterm.md) | A checkpoint that was saved on SIGTERM is thrown away | fixed |
| [401](401-the-callback-ignores-round.md) | The callback ignores `round=`, and overwrites the restored head | fixed |
| [402](402-flare-hides-the-number-of-rounds.md) | A FLARE Trainer script gets a third of its learning rate | fixed |
| [403](403-flower-fills-the-state-folder.md) | With Flower and PEFT, the state folder grows in every round | fixed |
| [404](404-each-rank-pays-the-budget.md) | Each DDP rank pays the privacy budget for the same steps | fixed |
| [405](405-after-round-is-skipped.md) | `after_round` is skipped for a round that published during a restart | fixed |
| [406](406-a-float64-constant-is-rounded.md) | A float64 constant is rounded to float32 | fixed |
| [407](407-a-duplicate-replaces-local-tensors.md) | A refused duplicate replaces the local tensors | fixed |
| [408](408-a-fetched-folder-lacks-files.md) | A fetched folder lacks files, and does not load | fixed |
| [409](409-a-report-in-the-pipe.md) | `fetch --out /dev/stdout` spoils the model in the pipe | fixed |
| [410](410-a-killed-fetch-by-index.md) | A killed fetch cannot be repeated if `--like` names the index | fixed |
| [411](411-a-variant-is-refused.md) | A sharded folder with a variant is refused | fixed |
| [412](412-ties-are-known-by-name.md) | Ties and variances are known only by some names | partly fixed |
| [413](413-an-expired-fetch-bars-the-same-counts.md) | An expired fetch bars the same counts from a later round | fixed |
| [414](414-local-tensors-are-copied.md) | `submit` copies all local tensors, as float32 | fixed |
| [415](415-many-tensors-cannot-be-ordered.md) | A model with a few thousand tensors cannot be added | fixed |
| [416](416-a-list-that-begins-with-a-scalar.md) | A list that begins with a scalar is not taken as a tree | fixed |
| [417](417-brackets-in-the-state-path.md) | Brackets in the state folder's path keep every average | fixed |
| [418](418-the-largest-retention.md) | The largest retention crashes every node | fixed |
| [419](419-an-outage-fills-the-disks.md) | A site that is away fills the disks for good | fixed |
| [420](420-a-cut-keeps-retired-pieces.md) | A cut between two sites keeps retired pieces | fixed |
| [421](421-busy-holders-are-taken-for-absent.md) | Busy key holders are taken for absent | fixed |
| [422](422-a-full-link-into-the-cluster.md) | Behind one full link, no bank gets a receipt in time | fixed |
| [423](423-saturated-nodes-leave-banks-out.md) | Saturated or killed nodes leave punctual banks out | fixed |
| [424](424-a-short-outage-leaves-banks-out.md) | A short outage leaves punctual banks out | fixed |
| [425](425-healed-reads-wait-for-deleted-pieces.md) | A replica whose reads have healed waits for deleted pieces | fixed |
| [426](426-a-model-is-removed-during-a-pause.md) | A node that is away during `model remove` exits | fixed |
| [427](427-a-holder-never-catches-up.md) | A key holder on a modest link never catches up | fixed |
| [428](428-banks-use-up-a-nodes-files.md) | Honest banks use up a node's file descriptors | fixed |
| [429](429-revoking-the-present-authority.md) | Revoking the nodes' present authority ends the rounds | fixed |
| [430](430-two-revocations-by-serial-number.md) | Two voters revoked by serial number stop the ledger | fixed |
| [431](431-a-restarted-node-never-catches-up.md) | A restarted node cannot catch up beside quick rounds | fixed |
| [432](432-a-host-that-the-certificate-lacks.md) | A node at a host that its certificate lacks passes for healthy | fixed |
| [433](433-a-fetch-waits-on-a-hung-read.md) | A fetch waits a minute on a read that hangs | fixed |
| [434](434-a-record-too-large-for-etcd.md) | A round's record is too large for an existing etcd | fixed |
| [435](435-a-crowd-outlasts-retry-for.md) | Calls outlast `--retry-for` while the nodes wait for their ledger | fixed |
| [436](436-the-status-waits-for-a-revoked-bank.md) | The status waits for a revoked bank | fixed |
| [497](497-a-node-that-cannot-call-out.md) | A node that cannot call out is marked up again after every round | fixed |
| [437](437-an-abandoned-round-is-shown.md) | One node shows an abandoned round as published | fixed |
| [438](438-an-old-round-as-the-latest.md) | One node names an old round as the latest | fixed |
| [439](439-an-order-is-put-off.md) | One node puts an order off | fixed |
| [440](440-a-revocation-skips-a-model.md) | One node makes `revoke --bank` skip an added model | fixed |
| [441](441-a-forged-head-hides-rounds-from-a-backup.md) | A forged ledger hides rounds from a backup | fixed |
| [442](442-a-restore-shares-a-private-tensor.md) | After a restore, banks upload a tensor that had been made private | fixed |
| [443](443-loops-hide-a-ledger-that-went-back.md) | Training loops never show that the ledger has gone back | fixed |
| [444](444-downloads-of-several-models.md) | With several models, nothing bounds the memory of downloads | fixed |
| [445](445-a-new-head-passes-for-the-trained-one.md) | A new head on a kept backbone replaces the saved one | fixed |
| [446](446-a-second-model-loses-its-head.md) | A model in two of the federation's models loses a saved head | fixed |
| [447](447-a-false-start-is-kept.md) | A corrected start is replaced by the recorded one | fixed |
| [448](448-flare-gets-a-value.md) | A FLARE server gets a value of a refused update | fixed |
| [449](449-the-next-job-loses-a-round.md) | A job that follows another at once loses its first round | fixed |
| [499](499-a-narrow-type-raises-the-sample-rate.md) | A default type of 16 bits draws more rows than the budget pays for | fixed |
| [488](488-adaptive-clipping-is-undercharged.md) | Adaptive clipping shows more than the budget pays for | fixed |
| [489](489-an-outage-fails-the-first-task.md) | An outage fails the first task that uses an added model | fixed |
| [490](490-a-new-random-head-bars-a-bank.md) | After one failed task, a new random head bars its bank | fixed |
| [491](491-sites-a-round-apart.md) | A job's second task is thrown away | fixed |
| [492](492-metrics-never-return.md) | After one missed step, Flower's metrics never return | fixed |
| [493](493-an-abandoned-last-round.md) | An abandoned last round leaves a Trainer waiting for ever | fixed |
| [450](450-a-dead-flare-site-ends-the-job.md) | One dead FLARE site ends the job | fixed |
| [451](451-a-full-disk-in-python.md) | A full disk gives a bare `OSError` in Python | fixed |
| [452](452-a-schedule-shrinks-the-noise.md) | A schedule of the clipping norm shrinks the noise | fixed |
| [453](453-recover-cannot-see-new-nodes.md) | `recover` and `restore` cannot see new nodes | fixed |
| [454](454-a-distant-kit-misses-its-order.md) | A distant kit does not note its own order, and a restore drops it | fixed |
| [455](455-a-key-that-awaits-consent.md) | A restore publishes a key that awaits the banks' consent | fixed |
| [456](456-a-backup-bars-a-restore.md) | The scheduled backup makes an interrupted restore unrepeatable | fixed |
| [457](457-a-surviving-etcd-bars-the-restore.md) | If an existing etcd outlives the nodes' disks, the restore's advice goes in a circle | fixed |
| [458](458-a-mistyped-first-round.md) | A mistyped first round can be confirmed twice | fixed |
| [459](459-a-silent-node-in-a-restore.md) | A restore leaves out a silent node without saying so | fixed |
| [460](460-a-new-key-and-a-restore.md) | a new key and a restore repeat the lost rounds' outer steps | fixed |
| [461](461-no-remedy-for-different-histories.md) | with differences, the remedy for different histories is refused | fixed |
| [462](462-catching-up-needs-five-copies.md) | a bank that catches up needs five copies of the base | fixed |
| [463](463-a-lag-counts-abandoned-rounds.md) | `max_lag` counts abandoned rounds | fixed |
| [464](464-a-restart-while-two-voters-are-away.md) | With two of five voters away, one restart stops the ledger | open |
| [465](465-a-round-waits-for-a-revoked-node.md) | After a second revocation by serial number, the round waits for the first revoked node | fixed |
| [466](466-a-repeated-restore-undoes-an-order.md) | A repeated restore undoes an order that was given while it waited | fixed |
| [467](467-at-takes-an-older-backup.md) | `--at` in a plain folder can take an older backup than the last by that time | fixed |
| [468](468-a-later-backup-is-not-named.md) | A backup that was set aside hides an added model's rounds from the restore | fixed |
| [469](469-a-lost-manifest-ends-pruning.md) | One lost manifest makes every later backup fail, and ends `--keep` | fixed |
| [470](470-a-restore-ends-with-another-quorum.md) | A restore reports terms as repeated, and resumes with another quorum | fixed |
| [478](478-a-migration-drops-orders.md) | `migrate` drops the orders that were given after the backup | fixed |
| [479](479-a-drain-that-was-called-off.md) | The list of nodes ignores an order that was put back | fixed |
| [471](471-the-first-snapshot-loses-its-round.md) | Round 1 expires though the first snapshot needs it | fixed |
| [472](472-the-race-detector-crashes.md) | The race detector crashes a test now and then | fixed |
| [473](473-a-corrupt-header-is-not-seen.md) | A piece with a corrupt header passes for sound | fixed |
| [474](474-two-orders-do-not-ask.md) | `round open` and `model add` do not ask first | fixed |
| [475](475-a-refusal-is-called-silence.md) | A call says that the cluster did not answer, though it had said why not | fixed |
| [476](476-a-bank-holds-a-quarter.md) | A bank that stops reading holds a quarter of the memory for downloads | fixed |
| [480](480-a-checkpoint-takes-an-updates-room.md) | A checkpoint takes the room of an update | fixed |
| [481](481-one-model-makes-a-node-unfit.md) | A node with no room for one model keeps its shards, or becomes unfit for all | fixed |
| [502](502-a-node-exits-for-a-passing-fault.md) | A node exits for a fault that passes | fixed |
| [503](503-a-disk-hangs-for-one-file.md) | A disk that hangs for one file is never marked down | fixed |
| [504](504-deleted-reports-lose-a-sum.md) | Deleted reports and a restart lose a sum whose pieces are gone | fixed |
| [482](482-one-write-hangs.md) | A write that hangs, while the probe of the disk works, stops the rounds | fixed |
| [483](483-a-long-replace-after-stops-receipts.md) | With a long `replace_after`, two dead nodes stop all receipts | fixed |
| [484](484-a-long-replace-after-stops-a-drain.md) | With a long `replace_after`, a dead node cannot be drained | fixed |
| [485](485-a-long-replace-after-withholds-a-receipt.md) | With a long `replace_after`, a bank cannot get its receipt again | fixed |
| [486](486-a-dead-node-behind-a-cut.md) | A node that dies behind a cut between two sites is never marked down | fixed |
| [487](487-an-existing-etcd-and-the-largest-site.md) | With an existing etcd, the loss of most nodes stops the rounds | partly fixed |
| [494](494-two-faults-of-the-go-client.md) | An interrupted Go call has no code, and reports of progress overlap | fixed |
| [495](495-a-corrupt-format-number.md) | A backup whose format number is corrupt gets the wrong advice | fixed |
| [496](496-recover-returns-with-two-voters.md) | `recover` returns while the ledger has only two voters | fixed |
| [498](498-a-first-round-after-a-second-outage.md) | After another power cut, the same `--first-round` is refused | no bug |
| [500](500-a-loop-lacks-a-lost-base.md) | A loop waits for good if it lacks the base of a lost round | fixed |
| [501](501-a-cut-with-no-replica-in-the-third-site.md) | A cut between two sites stops the receipts, if a shard has no replica in the third | fixed |
| [505](505-the-ballast-takes-memory.md) | Now and then a node takes 640 MiB more from its start | fixed |
| [506](506-a-lost-shapes-tensor-is-overwritten.md) | After a restore, `base` overwrites a tensor that a lost shape added | fixed |
| [507](507-a-snapshot-of-a-round-with-no-result.md) | A backup is called whole with the snapshot of a round that has no result | fixed |
| [508](508-a-missed-dispute.md) | At 8 bits, frozen copies take half of a trained copy's step | fixed |
| [509](509-a-second-tied-pair.md) | Of two tied pairs that began equal, one is parted | fixed |
| [510](510-a-site-never-stays-down.md) | A site that nobody can call never stays down | fixed |
| [511](511-a-liar-prolongs-a-put-off-close.md) | One lying node can prolong a close that was put off | open |
| [512](512-a-doubt-outlives-the-snapshot.md) | A keeper that could not read its pin holds up every drain | fixed |
| [513](513-a-reread-skips-notes.md) | `status --reread` does not read a node's notes or orders | fixed |
| [514](514-an-added-model-raises-no-alert.md) | An added model's lost pieces, refused rounds and forged records raise no alert | fixed |
| [519](519-a-renewal-overtakes-a-key.md) | A restore cannot publish a key that a renewal had overtaken | fixed |
| [520](520-a-witness-forgets-before-the-next-confirms.md) | A witness loses its disk before the next one confirms | fixed |
| [521](521-a-backdated-round.md) | A backdated round or order revives an expired key | partly fixed |
| [522](522-a-revoked-operators-recovery.md) | A revoked operator's recovery replaces the true ledger | partly mended |
| [515](515-ghost-clipping-clips-nothing.md) | Ghost clipping clips nothing if the losses are a column | fixed |
| [516](516-class-weights-void-the-budget.md) | Class weights in the loss void the privacy budget | fixed |
| [517](517-a-new-shape-before-any-result.md) | A new shape before the first result makes every bank refuse a common start | fixed |
| [518](518-the-screens-clip-scales-constants.md) | With the screen, `clip=True` shrinks constants and frozen layers | fixed |
| [523](523-an-existing-etcd-goes-back.md) | An existing etcd that goes back takes receipts and rounds with it | a limit |
| [530](530-scoring-splits-the-banks.md) | With `Scoring`, one late round splits the banks into two camps | partly fixed |
| [531](531-ghost-clipping-misses-a-layer.md) | In ghost mode, a layer that is unfrozen later is not clipped | fixed |
| [532](532-other-ranks-keep-the-old-layout.md) | After a reshape, the other ranks refuse `report_to` | fixed |
| [533](533-a-rejected-update-is-kept.md) | A bank trains on from an update that the screen has rejected | fixed |
| [534](534-the-last-step-of-fedadam.md) | A new shape that ends FedAdam takes the model back by a round | fixed |
| [535](535-autocast-rounds-the-mean.md) | Under autocast, one row can move a private step by many times the clipping norm | fixed |
| [536](536-a-wrong-clock-and-the-turns.md) | With one wrong clock, two nodes get their turn together, and one is called fit | fixed |
| [537](537-a-hangup-leaves-folders.md) | `bench` leaves its folders if its terminal closes | fixed |
| [541](541-accumulated-batches.md) | Gradient accumulation is charged a fifth of its cost | fixed |
| [542](542-a-ranks-own-head.md) | A restart overwrites each rank's own private tensor with the first rank's | fixed |
| [543](543-removed-scores-stop-training.md) | Removing the model of the scores ends the training | fixed |
| [524](524-a-loop-replaces-a-given-base.md) | A training loop replaces the first values that `base` gave | fixed |
| [525](525-no-lag-across-a-restore.md) | No late update crosses a restore | fixed |
| [526](526-a-false-sum-loses-a-round.md) | One key holder's false sum loses a round | fixed |
| [527](527-a-lag-and-a-lost-state.md) | With a lag and a lost state folder, one base enters two sums | fixed |
| [528](528-a-lost-model-bars-retire.md) | After a restore has lost a model, no key holder can retire its old key | fixed |
| [529](529-the-wrong-common-base-is-named.md) | After a restore, `fetch` names the wrong common base | fixed |
| [538](538-an-old-disk-calls-old-addresses.md) | A disk from before a restore onto other ports never joins | mended |
| [539](539-a-trials-first-log.md) | A new ledger inherits the origin of a trial's first log | mended |
| [540](540-a-member-asks-only-replaced-voters.md) | A member that knows only replaced voters holds up a cold start | mended |
| [544](544-an-unreadable-snapshot.md) | A disk that cannot read the snapshot is never reported | fixed |
| [545](545-joining-while-a-key-waits.md) | A bank that joins while a new key waits cannot submit | open |
| [546](546-a-stale-mark-excuses-the-third-disk.md) | A receipt comes on two disks while four nodes work | partly fixed |
| [547](547-a-drain-gives-a-vote-to-nobody.md) | A drain takes a working voter's vote and gives it to nobody | mended |
| [548](548-parted-variances.md) | Variances that began equal turn negative once they are parted | fixed |
| [549](549-ghost-clipping-misses-a-path.md) | Ghost clipping misses a penalty, or a weight that is used outside its layer | fixed |
| [550](550-a-compiled-loss.md) | `torch.compile` hides class weights from the budget | fixed |
| [551](551-a-recovery-that-has-worked-is-refused.md) | A repeated `recover` ends as `bad_request` just as the ledger comes back | fixed |
| [552](552-a-late-chunk-stays.md) | A late chunk of a replaced snapshot stays on the disk | fixed |
| [553](553-what-the-third-log-leaves.md) | Three faults of the wait for a third log | fixed; the rest is a limit |
| [554](554-a-witness-is-not-asked-again.md) | A receipt or an order waits for ever for a third witness that has died | fixed |
| [555](555-a-new-node-puts-the-next-opening-off.md) | Nodes that missed an opening put the next one off | partly fixed |
| [556](556-a-turn-while-a-vote-is-due.md) | `await-turn` returns while another node awaits its vote | fixed |
| [557](557-no-room-for-the-snapshot.md) | `plan` allows no disk for the snapshot | fixed |
| [558](558-revoking-a-holder-does-not-warn.md) | `revoke --holder` does not say that the rounds will stop | fixed |
| [559](559-a-restart-ends-recover-for-good.md) | A repeated `recover` ends as `bad_request` if a node is restarting | fixed |
| [560](560-a-moved-result-forgets-a-failed-write.md) | A result whose write failed counts as durable after it has moved away and back | fixed |
| [561](561-a-round-waits-for-a-fetch-from-a-hung-disk.md) | A round waits ten minutes for a fetch from a hung disk | fixed |
| [562](562-current-disks-against-the-kit.md) | `recover --disks-are-current` is taken although the kit has seen later rounds | fixed |
| [563](563-a-recovery-drops-an-order.md) | `recover --missed-nothing` drops a revocation that the same kit gave | fixed |
| [564](564-a-key-during-a-backup.md) | The rehearsal fails a good backup if a key was published while it ran | fixed |
| [565](565-an-added-model-waits-unseen.md) | The first model's status hides that an added model lacks witnesses | fixed |
| [566](566-a-retired-round-keeps-its-marks.md) | A retired round's marks stop a drain, or end it on two copies | fixed |
| [567](567-a-dead-spare-counts-as-a-lost-log.md) | A dead node without a vote counts as a lost log | fixed |
| [568](568-a-draining-node-has-no-log.md) | If the third working node drains, receipts are in two logs | fixed |
| [569](569-a-mean-with-row-weights.md) | The weights of `mse_loss` and `l1_loss` void the privacy budget | fixed |
| [570](570-a-second-pass-in-ghost-mode.md) | In ghost mode, a second backward pass is not clipped | fixed |
| [571](571-a-compiled-model-hides-autocast.md) | A compiled model hides autocast from the privacy budget | fixed |
| [572](572-a-start-that-was-overwritten.md) | With `round=0` and a new shape, two starts are blended | fixed |
| [573](573-initial-does-not-replace-a-start.md) | `initial=` does not replace a start once the bank has called `exchange` | fixed |
| [574](574-a-variance-tied-to-another-name.md) | A variance turns negative if it is tied to a tensor with another name | fixed |
| [575](575-a-false-sum-ends-a-model.md) | A key holder's false sum ends a model of differences | fixed |
| [577](577-clipping-turns-fedadam-round.md) | Under the screen, clipping turns FedAdam against the training | fixed |
| [578](578-a-base-for-an-abandoned-round.md) | `base --after` fails if the next round was abandoned | fixed |
| [579](579-the-third-log-is-dropped.md) | A restarted voter of three drops its log before it has the next | fixed |
| [580](580-a-draining-node-wants-a-third-witness.md) | A draining node says that working rounds have too few witnesses | fixed |
| [581](581-a-revoked-operators-orders.md) | A revoked operator's orders outlast its recovery, and delete a model or stop the cluster | partly fixed |
| [582](582-lost-pieces-are-not-sent-again.md) | Sites and restarted loops never send lost pieces again | fixed |
| [583](583-forbidden-and-counted.md) | A bank that is revoked during `submit` is refused, and its update counts | fixed |
| [584](584-a-repeated-restore-and-a-restart.md) | A repeated `restore` advises going on without a node that is only restarting | fixed |
| [585](585-a-corrupt-index-stops-backups.md) | A corrupt index stops every later backup to that place | fixed |
| [586](586-a-failed-sync-crashes-a-voter.md) | A node crashes if a folder cannot be synced just as it takes a log | fixed |
| [587](587-four-seeds-of-the-final-check.md) | Four simulated runs of the final check fail | open |
| [588](588-a-publish-does-not-name-the-model.md) | `publish` does not name the model in which it fails, and holds the others back | fixed |
| [589](589-an-older-snapshot-stays-at-two-copies.md) | An older snapshot of a model of differences does not get back to three copies | fixed |
| [590](590-a-bank-dials-a-lost-node-as-the-round-closes.md) | A bank that dials a lost node just as the last queue ends can be left out | open |
| [591](591-repeated-numbers-as-their-sum-publishes.md) | Numbers that are repeated just as their sum publishes can go to other banks | fixed |
| [592](592-a-restore-that-most-nodes-cannot-unpack.md) | After a restore that most nodes could not unpack, the advice is to override | fixed |
| [593](593-a-restore-drops-a-revert-to-its-last-round.md) | A restore drops a revert to the backup's last round | fixed |
| [594](594-a-restore-replays-reverts-and-pins.md) | A restore replays reverts and pins without the rounds between them | fixed |
| [595](595-a-proposal-outlasts-a-restore.md) | A withdrawn proposal stands again after a restore | fixed |
| [596](596-a-repeated-revert-discards-a-new-round.md) | A repeated revert discards a good round | fixed |
| [597](597-the-first-operators-restore-revokes-a-node.md) | The first operator's restore revokes a node | fixed |
| [598](598-a-restore-is-refused-after-cert-rotate.md) | A restore is refused while the authorities are being replaced | fixed |
| [599](599-the-audit-log-shows-who-has-declined.md) | The audit log shows which bank has declined | fixed |
| [600](600-the-audit-log-misses-orders.md) | The audit log misses orders after a restore, and those of a removed model | fixed |
| [601](601-a-reason-forges-a-line.md) | An operator's reason forges a line of the lineage | fixed |
| [602](602-two-operators-publish-leaves-a-round-stuck.md) | Two operators' publish leaves the open round stuck | fixed |
| [603](603-bank-list-omits-a-bank-that-is-not-enrolled.md) | `bank list` omits a bank that is not enrolled | fixed |
| [604](604-a-wrong-pin-is-tried-without-end.md) | A wrong PIN is tried without end | fixed |
| [605](605-a-slow-signer-cannot-submit.md) | A bank whose signatures take 2 s cannot submit | fixed |
| [606](606-three-disagreements-with-libraries.md) | Three places disagree with what they depend on | fixed |
| [607](607-an-unpin-after-a-revert-deletes-the-model.md) | Freeing the pin of the base deletes a model of differences | fixed |
| [608](608-drains-after-a-revert-delete-the-model.md) | Drains or new disks after a revert delete a model of differences | fixed |
| [609](609-a-revert-names-a-round-that-cannot-be-rebuilt.md) | A revert is carried out to a round that cannot be rebuilt | fixed |
| [610](610-a-retained-round-of-differences-cannot-be-fetched.md) | A new bank cannot fetch the older retained rounds of a model of differences | fixed |
| [611](611-a-round-expires-with-its-manifest-on-two-disks.md) | A round expires with its manifest on two disks | fixed |
| [612](612-a-receipt-behind-an-entry-on-two-disks.md) | A receipt is given behind an entry that is on two disks | fixed |
| [613](613-a-miscounted-sum-counts-as-a-copy.md) | A miscounted sum counts as the third copy | fixed |
| [614](614-a-receipt-is-signed-without-a-stuck-log.md) | Of three voters, one whose log is stuck is passed over in silence | fixed |
| [615](615-returning-sites-get-too-few-shards.md) | Sites that return get only some shards back, and others stay in one site | fixed |
| [616](616-a-slow-site-gets-no-replica.md) | A slow site gets no replica, so rounds rest on one site | fixed |
| [617](617-one-row-shows-in-the-noise.md) | One row shows in the size of the noise | fixed |
| [618](618-a-dropped-layer-is-shared-again.md) | A layer that a shape left out is shared again without consent | fixed |
| [619](619-a-private-list-under-one-name.md) | A new shape shares a private list under the name of the whole | fixed |
| [620](620-unlisted-statistics-are-shared.md) | A new shape shares running statistics that the founder had not listed | fixed |
| [621](621-a-role-shows-a-sign.md) | An operator learns a sign in each bank's update | fixed |
| [622](622-nodes-read-a-constant.md) | A node's kit gives the values of a small constant | fixed |
| [623](623-short-downloads-by-default.md) | By default, the size of a download shows one bit of each average (K26) | fixed |
| [624](624-numbers-that-partly-repeat.md) | A sum of numbers that partly repeat shows one bank's (L6) | fixed |
| [625](625-stale-by-metadata-alone.md) | Values that only their metadata had made stale stay refused (K54) | fixed |
| [626](626-revoking-replaced-holders.md) | Revoking key holders that a new key has replaced strands the open round's receipts | fixed |
| [627](627-a-new-shape-hides-an-expulsion.md) | After a new shape, `publish` does not wait for the open rounds | fixed |
| [628](628-another-plan-drops-the-holders.md) | The steps for a key with another plan drop the key holders in silence | fixed |
| [629](629-no-spare-with-an-existing-etcd.md) | A federation with an existing etcd cannot be dealt a spare node | fixed |
| [630](630-a-recovery-forces-a-key-that-awaits-consent.md) | A recovery forces a key that awaits the banks' consent | fixed |
| [631](631-one-operator-reverts-an-upgraded-federation.md) | One operator can revert a federation from before the rule of two | open |
| [632](632-unfinished-uploads-fill-the-disks.md) | Unfinished uploads fill every disk, and the round stops for good | open |
| [633](633-full-disks-never-come-back.md) | One disk is full for half a minute, and the whole cluster stays down | open |
| [634](634-waiting-banks-take-every-connection.md) | Banks that wait for the result take every connection, and the quorum never comes | open |
| [635](635-many-retained-rounds-slow-the-start.md) | A node's start grows with the square of the retained rounds | partly fixed |
| [636](636-moving-retained-rounds-stops-receipts.md) | Receipts stop while many retained rounds move off a lost site | open |
| [637](637-a-site-that-cannot-call-out.md) | A site that cannot call out stops a busy round | open |
| [638](638-two-replicas-that-cannot-sign.md) | Two replicas that cannot call out stop a small round | open |
| [639](639-a-hung-log-keeps-its-vote.md) | A voter whose log hangs keeps its vote, unnoticed | open |
| [640](640-a-missed-receipt-waits-for-a-dead-node.md) | One dead node keeps a bank from the receipt that it missed, though the round has published | open |
| [641](641-a-short-outage-over-the-deadline.md) | A round closes on a bank that asked in time, after a short outage over the deadline | open |
| [642](642-the-lead-goes-back-and-forth.md) | The ledger's lead goes back and forth without end | open |
| [643](643-marks-come-off-a-starved-node.md) | The mark for slowness comes off a node that is still starved | open |
| [644](644-a-fault-at-full-nodes.md) | A starved site, or a cut between two, holds up the receipts of full nodes | open |
| [645](645-a-bank-whose-weight-is-needed.md) | Revoking a bank whose weight the open round needs strands its receipts | fixed |
| [646](646-stalled-holders-and-the-close.md) | A round closes on a punctual bank while key holders stall | open |
| [647](647-plain-manifests-outlast-encryption.md) | Unencrypted manifests stay in S3 once a job encrypts | fixed |
| [648](648-like-wraps-a-total.md) | `Aggregate.like` wraps exact totals | fixed |
| [649](649-flower-sends-an-outer-error.md) | Flower's server gets the words of an error outside the mod | fixed |
| [650](650-an-adapter-beside-shards.md) | An adapter beside a sharded model is never averaged | fixed |
| [651](651-one-failed-site-ends-a-job.md) | One failed site ends a job of Flower or FLARE | fixed |
| [652](652-no-repeat-after-a-new-key.md) | A `Statistics` call cannot be repeated after a new key | fixed |
| [653](653-rows-in-another-order.md) | `moments` takes the same rows in another order for others | fixed |
| [654](654-updates-in-another-head.md) | With two models in one network, updates lie on the disk unencrypted | fixed |
| [655](655-older-of-two-heads.md) | Two callbacks restore the older of two heads | fixed |
| [656](656-second-revert-keeps-the-old-head.md) | A revert that corrects a revert does not bring the head back | fixed |
| [657](657-poison-in-an-added-layer.md) | A revert leaves the poison in a layer that a new shape added | fixed |
| [658](658-revert-of-one-model-sets-another-back.md) | A revert of one model sets another back | fixed |
| [659](659-no-test-after-a-revert.md) | After a revert, a later round is adopted with no test | fixed |
| [660](660-no-worse-is-blind.md) | `NoWorse` is blind in the first round after a revert | fixed |
| [661](661-new-shape-is-not-tested.md) | The first round of a new shape passes the default test | fixed |
| [662](662-skipped-rounds-count.md) | Skipped round numbers switch the default test off | fixed |
| [663](663-declined-round-in-the-frozen-weights.md) | A declined round stays in a layer that acts on `eval()` | fixed |
| [664](664-pin-is-lost-after-a-correction.md) | A correction before round 1 turns a pinned start into no check | fixed |
| [665](665-unfrozen-layer-stays.md) | A revert does not take back a private layer that was frozen then | fixed |
| [666](666-layer-made-private-stays.md) | A revert does not take back a layer that has become private since | fixed |
| [667](667-frozen-weights-change-through-data.md) | Frozen weights that change through `.data` get receipts | fixed |
| [668](668-none-is-not-compared.md) | A setting of `None` is not compared | fixed |
| [669](669-resume-in-a-new-shape.md) | A resume in the first round of a new shape leaves that round with no result | fixed |
| [670](670-merged-adapter-bars-restarts.md) | Merging and unmerging an adapter bars every restart | fixed |
| [671](671-weight-decay-is-another-start.md) | Weight decay is taken for another start | fixed |
| [672](672-revert-makes-rmsprop-nan.md) | A revert makes centered RMSprop give NaN | fixed |
| [673](673-job-after-a-revert-stops-early.md) | A Trainer's job after a revert stops early | fixed |
| [674](674-old-revert-is-forgotten.md) | A bank that was away for long keeps a head that a revert has discarded | fixed |
| [675](675-no-repeat-after-new-rows.md) | A `Statistics` program that has gone on to new rows cannot be started again | fixed |
| [676](676-labels-that-go-by-position.md) | `Statistics` matches some labelled rows by position | fixed |
| [677](677-a-lost-disk-blocks-a-restore-on-an-existing-etcd.md) | With an existing etcd and three nodes, one disk that is lost during a restore blocks it | fixed |
| [678](678-new-cards-reset-the-threshold.md) | New cards for the key holders put their threshold back to 70% | fixed |
| [679](679-loop-and-digest-are-two-starts.md) | A training loop and a bank that gives `start=digest_of(base)` can never share round 1 | fixed |
| [680](680-saved-folder-has-other-names.md) | A `save_pretrained` folder does not fit its own live model | partly fixed |
| [681](681-go-example-after-a-revert.md) | The Go program that banks are told to copy is stuck after a revert | fixed |
| [682](682-a-rotten-spare-share.md) | One rotten file at a key holder stops all receipts while any other holder is away | fixed |
| [683](683-a-bank-that-only-failed-nodes-have-heard.md) | A round closes on a punctual bank that only the failed nodes have heard | open |
| [684](684-exact-mode-differs.md) | Without noise and the pipeline, the trees are not always XGBoost's | fixed |
| [685](685-a-cut-between-two-sites-stops-all-deletion.md) | A cut between two sites stops all deletion, and planned disks fill | fixed |
| [686](686-pieces-stay-after-a-restart-or-a-move.md) | Saved pieces stay on the disks after a restart, or after their shard has moved | fixed |
| [687](687-one-hung-removal-ends-a-nodes-repairs.md) | One hung removal ends a node's repairs, and no round retires | fixed |
| [688](688-rare-fraud-is-ranked-last.md) | With default parameters, trees can rank frauds last | fixed |
| [689](689-one-heavy-row-gives-a-constant-model.md) | One heavy row gives a constant model | fixed |
| [690](690-rare-flag-is-never-used.md) | A rare flag that marks half of all fraud is never used | fixed |
| [691](691-light-categories-are-not-ranked.md) | With hundreds of categories, the joint model is worse than one bank alone | fixed |
| [692](692-one-large-label-spoils-a-regression.md) | One large label spoils a regression for all other rows | fixed |
| [693](693-monotone-column-and-missing-values.md) | With a monotone constraint, missing values cannot be told from the lowest bin | fixed |
| [694](694-early-stopping-keeps-one-tree.md) | With a low eta, early stopping by auc keeps one tree | fixed |
| [695](695-many-rows-wrap-the-counts.md) | Many rows wrap the counts of trees | fixed |
| [696](696-categories-collide.md) | The Booster confuses categories whose labels are not ASCII | fixed |
| [697](697-swapped-columns.md) | Banks whose arrays have their columns in different orders train wrong trees | partly fixed |
| [698](698-few-rows-and-class-weights.md) | Trees miss pooled XGBoost with few rows or heavy class weights | partly fixed |
| [699](699-jobs-side-by-side-reuse-rows.md) | Jobs that run side by side get past the rule on other members | fixed |
| [700](700-validation-rows-are-reused.md) | The rule on other members ignores validation rows | fixed |
| [701](701-member-subtracts-the-noise.md) | A member has the others draw the same noise twice, and subtracts it | fixed |
| [702](702-leaves-are-too-light.md) | Leaves are lighter than min_child_weight, and some have no row | fixed |
| [703](703-outsider-reads-settings-and-split.md) | A bank that is no member reads a job's settings and its first split | fixed |
| [704](704-jobs-that-share-a-bank-fail.md) | Two jobs that share a bank both fail | fixed |
| [705](705-refused-bank-stops-the-job.md) | A refused bank that keeps calling stops the members' job | fixed |
| [706](706-rows-put-back-are-refused.md) | A bank that puts its rows back, as the error says, is refused | fixed |
| [707](707-late-bank-waits.md) | A bank that calls after the job has ended waits for an hour | fixed |
| [708](708-sgd-recipe-fails.md) | The documented rounds of SGDClassifier fail in round 2 | fixed |
| [709](709-columns-with-two-levels.md) | A model refuses the frame that it was trained on | fixed |
| [710](710-empty-validation-arrays.md) | Empty validation arrays are refused | fixed |
| [711](711-noise-feeds-on-itself.md) | The noise of unfinished trees feeds on itself | fixed |
| [712](712-starts-with-a-slash.md) | Two starts that differ only after a slash count as one | fixed |
| [713](713-check-initial-takes-no-tree.md) | `check_initial` refuses what `submit` takes | fixed |
| [714](714-statistics-wait-for-the-cadence.md) | With a cadence, metrics halve the pace of a Flower run | fixed |
| [715](715-settled-decline-counts.md) | A decline that a revert has settled makes the bank decline sound rounds | fixed |
| [716](716-resized-tensor-is-declined.md) | After a shape that resizes a tensor, a late bank declines every round | fixed |
| [717](717-added-normalization.md) | Batch normalization that a new shape adds keeps its discarded statistics | partly fixed |
| [718](718-same-name-in-two-groups.md) | Two groups that use one job name at the same time do not take turns | fixed |
| [719](719-no-worse-declines-a-new-shape.md) | `NoWorse` declines the honest first round of a shape that adds a layer | fixed |
| [720](720-a-stop-before-new-rows.md) | A `Statistics` program that stops before its first sum of new rows cannot be started again | fixed |
| [721](721-sealed-layers-are-lost-with-the-kit.md) | The encrypted layers of a head are lost with the kit | open |
