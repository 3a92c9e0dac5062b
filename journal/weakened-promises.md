# Promises that had become weaker, or that disagreed

An independent reader compared the documents of 5a25a4ca with those of 51b61273, and with each other. These are the verdicts.

## Weakened

| id | what had changed | verdict |
| --- | --- | --- |
| W1 | Two lost disks had exceptions | Made true, and stronger: [three disks before a receipt](three-disks.md) |
| W2 | A fault costs no right answer only inside the fault model | Open. [Each case](known-bugs.md) has its own verdict, and the guarantees no longer say that no code could be right there |
| W3 | Five nodes need three that work | The price of [three witnesses](three-witnesses.md), which keep a liar from dropping a receipt |
| W4 | Restarted voters must each reach every other | The price of [bug 192](bugs/192-two-processes-with-one-vote.md) |
| W5 | After a revocation, the round may wait for each other node | The price of [bug 275](bugs/275-a-revoked-witness-binds-nobody.md). It is now among the promises that were given up |
| W6 | Pieces are deleted once three nodes have signed their sum | Open. It bought room, and not safety. It matters only if all three disks fail |
| W7 | Differences have a default tolerance of 1e-3 | No bug. That kind of model is new, and the others keep 1e-5 |
| W8 | A node with a damaged note waits for others | The price of [bug 249](bugs/249-a-damaged-note-is-overwritten.md) |
| W9 | An old disk, or two nodes revoked together, count as out of reach | Partly made true: two that answer when they are revoked no longer count ([bug 275](bugs/275-a-revoked-witness-binds-nobody.md)). The rest is [bug 13](bugs/13-invented-or-deleted-receipt.md), and open |
| W10 | A lying node can open a round early | Partly made true: [bug 277](bugs/277-a-forged-deadline.md) |
| W11 | The answers after a timeout were not listed | The sentence is back |
| W12 | The status names only the bank of a lost piece | The runbook was mistaken: it names the shard too |
| W13 | Two limits on one bank were gone | Made true ([bug 476](bugs/476-a-bank-holds-a-quarter.md)), and the sentences are back |
| §F3 and §F22, since then | Two nodes of four no longer go on if the others fell silent together, as a site does, or within seconds (fault model 5) | The price of [three witnesses on four nodes](three-witnesses.md#four-nodes), which fixed bugs 13, 14 and 135 there. A node cannot tell that from being cut off with a liar |

## Since 5a25a4ca

A model that wrote none of them compared [the list of promises](../lab/promises/promises.md) and [the guarantees](../docs/guarantees.md) with those of 5a25a4ca, row by row. No row is gone.
Besides §F3 above and [the exceptions below](#exceptions-for-differences), these say less.

| promise | what it no longer says | verdict |
| --- | --- | --- |
| §N57 | An update with no known base is sent, with a warning | The price of [bug 237](bugs/237-stale-without-after.md), in which a stale update was averaged in. `--no-base` sends it |
| §N123 | A restore is final | The price of [bug 225](bugs/225-a-newer-backup-after-a-resume.md), in which some banks refused a round that others fetched. All now take it back |
| §F3, §F10 | With two of five voters away, the ledger outlives a restart | The price of [bug 311](bugs/311-a-pause-leaves-three-votes.md), a loss. The stop is open, as [bug 464](bugs/464-a-restart-while-two-voters-are-away.md) |
| §F7, on four nodes | With two dead, the rounds outlive a restart of a third | The price of the fix of bug 13 for [a partner](three-witnesses.md#four-nodes). What the dead had said is not kept on the disk, where it could be out of date |
| §S10, §A7, §N149, §N150 | Two nodes of four are enough for a receipt, an order or a key | The price of [three witnesses on four nodes](three-witnesses.md#four-nodes). Each promises more safety, and needs one more node |
| Fault model 4 | A node that is back counts at once, and three witnesses bind every order on five nodes | The first concerns the partner on four nodes, where 5a25a4ca promised less still. The second was mistaken then too: a revocation that leaves four can have only two. That is [bug 135](three-witnesses.md#four-nodes), and open |
| The guarantees' ledger | After a full stop, the ledger goes on by itself though most disks are old | The price of [bug 7](old-disks-at-most-voters.md#what-was-built), where it went back. It waits only if another voter knows those disks to be old |
| Promise 11 | A receipt does not wait for a silent replica | The price of [bug 307](bugs/307-a-receipt-before-the-third-disk.md), a loss. It waits until that node is marked down |
| The guarantees' ledger | A node exits only if it cannot write its ledger, or ran on through a recovery | No price, and no change in the code: the page had left out [bug 213](bugs/213-a-database-that-is-cut-short.md). §F11 still forbids that crash |
| The same | On slow disks the ledger barely advances | The page was mistaken: with an fsync of 2 s it stops. That is K36, and open |

§A5, §F7 and §F8 are now also among the promises that were given up. Those are W5 and W8.

## Since c092c165

A model that wrote none of them compared [the list of promises](../lab/promises/promises.md) with that of c092c165, row by row. No row is gone, and §S17 and §S18 are new.
Most changed rows only cite another page. These six say something else, and §S5 has gained an exception.

| promise | what changed | verdict |
| --- | --- | --- |
| §X15 | One operator can revert the model, unless the federation needs two | The consortium asked for `round revert`, and that two operators be "the default for a new federation with two operators or more, and an existing one can order it". So a federation with one operator, one that has opted out, and an old one that has not given that order revert with one. Making the old ones need two at once was weighed: nodes have no list of operators, so those with only one could not undo a bad round. The row now names the whole exception, and the changelog tells old federations to give the order |
| §N33 | Trials may mark a whole zone as slow, though that is over a third of the nodes | The consortium asked that a slow node cost no more than a dead one, "and that holds for a whole site too". A site can be two nodes of five, so both cannot hold: with one of the two unmarked, [a round took 311 s](stand-ins.md). The exception is one zone, and only while three other nodes work, so every shard keeps three disks |
| §F3, on four nodes | The ledger stops if two fail at once | The consortium asked that "all of four nodes vote". With three voters, two lost disks could take a receipt. The rounds waited for those two before as well ([four voters](four-voters.md)) |
| §K4 and §A12 | After an expulsion, the new key waits for the open round's quorum | Asked for: "an expulsion lets the open rounds publish unless the operator says otherwise". It keeps receipts that were given up, and `--abandon-open-rounds` is the old behaviour |
| §Q2 | In a model for trees, a round closes once a job's members are in, even on a bank that is waiting in a queue | The consortium asked that "banks opt in to a job, which then keeps its members", and for quick rounds. It did not ask for this in so many words. No model of c092c165 has it, and [no other layout can get it](attack-on-the-last-changes.md#the-early-close) |
| §N76 | A new frozen model under PEFT is refused, where it was only logged | Asked for: banks "refuse a difference by name before they send". The changelog has the step for a program that relied on the log |
| §S5 | An older snapshot that no pinned round needs does not get back to three copies | Fixed, as [bug 589](bugs/589-an-older-snapshot-stays-at-two-copies.md), and the exception is gone |

## Since 0.1.0

A reviewer who wrote none of the changes compared the promises with those of 52238234.

| promise | what changed | verdict |
| --- | --- | --- |
| §N53, §N58 | Founding from a file with running statistics or masks stops until the guess is confirmed | The price of bugs [273](bugs/273-a-trained-mask-is-never-averaged.md) and [286](bugs/286-a-trained-tensor-named-like-a-statistic.md), wrong answers. The consortium asked to "refuse what is in doubt" |
| §S11 | A sum needs signers only in the sites that take work | The price of [bug 685](bugs/685-a-cut-between-two-sites-stops-all-deletion.md), in which disks filled during a cut. No site loses a copy by it. It is listed as given up |
| Promise 11 | The three logs of a receipt were said to hold only for the built-in ledger | The sentence is back as it was |
| The guarantees' versions | "Two builds" work together became "two neighbouring releases" | No change: §V1 said so already |

## Where the documents promised less than the consortium asked

| id | about | verdict |
| --- | --- | --- |
| L1 | No bank was promised a place in a round | Made true, for up to one more deadline: [bug 423](bugs/423-saturated-nodes-leave-banks-out.md) |
| L2 | Two disks could take an update | Made true while three nodes work: [bug 307](bugs/307-a-receipt-before-the-third-disk.md). An operator's order can still void receipts |
| L3 | Old disks at most voters, or in an existing etcd | Open: bugs [7](bugs/07-evidence-of-a-loss.md) and [523](bugs/523-an-existing-etcd-goes-back.md) |
| L4 | A restore gives up rounds that banks have fetched | No bug: the backup lacks them, and banks are told |
| L5 | A compromised node can drop a receipt | Open: [bug 13](bugs/13-invented-or-deleted-receipt.md) |
| L6 | Rounds wait after a full stop, a revocation or a damaged note | The price of bug 4, and of W5 and W8 |
| L7 | With differences, the tolerance is that of the move | No bug: the move is what is averaged. The false ties are fixed ([bug 300](bugs/300-ties-in-a-model-of-differences.md)) |
| L8 | A bank's own markers miss the miscount of a very light bank | No bug: the nodes' fingerprints catch it before the round publishes |

## Exceptions for differences

| promise | the exception | verdict |
| --- | --- | --- |
| §D7: a move is never clipped | A loop clips the sum of two rounds' training, after a round that was given up | The price of [bug 54](bugs/54-fork-around-an-abandoned-round.md): training from the base again would expose an update. Refusing that sum stopped every loop for good ([328](bugs/328-two-rounds-pass-the-step-bound.md)). One round's training is still refused |
| §N17: only weights from 1,024 on may not move | A tight tolerance lowers that limit | The price of [bug 336](bugs/336-a-tight-tolerance-and-large-weights.md): no float32 is within the tolerance there |
| §N22: an update must name its base | With key holders, the first round after a restore takes an agreed model with none | The price of [bug 47](bugs/47-chosen-base.md): holders refuse banks with different histories, and this is their way out ([461](bugs/461-no-remedy-for-different-histories.md)) |
| §N29: `base` is needed in only three cases | It is also needed after a round with no result | The price of bugs [324](bugs/324-a-handed-base-outvotes-the-others.md) and [327](bugs/327-first-values-that-differ.md): a minority must not choose the first values. Such a round used to end the model |

## Contradictions

| id | about | verdict |
| --- | --- | --- |
| T1 to T3 | the third copy | Gone with the forecast |
| T4 | copies in different sites | The changelog had left out the exceptions |
| T5 | a bank with another base | Both hold. `fetch` names it at every bank, from the manifest. Only an operator's status does |
| T6 | clipping of moves | A move is clipped if the bank asks for that, and in [one other case](#exceptions-for-differences) |
| T7 | old rounds of a model of differences | Fixed, as [bug 610](bugs/610-a-retained-round-of-differences-cannot-be-fetched.md) |
| T8 | room for a large fetch | The figure now stands once |
| T9 | a bank's memory | The changelog is about the commands and averaged models. The guides have the exceptions |
| T10, T11 | the ninth upload, and `forbidden` | Made true for an outage of the holders: [bug 146](bugs/146-uploads-used-up.md). The protocol's table had left the case out |
| T12 | two revocations by serial number | Made true: [bug 430](bugs/430-two-revocations-by-serial-number.md) |
| T13 | a repeated `recover` | Made true: bug 305 |
| T14 to T16 | a large round that stalls, room for each model, a lost model's name | The first is made true (K28). The others are open in part, as 184 and 293 among [the known bugs](known-bugs.md) |
| T17 | `revoke --bank` in every model | Made true |
| T18 | voters after a full stop | §F6 was given up for [bug 4](bugs/04-a-lost-majority.md). The snapshots from before a growth are [bug 7](bugs/07-evidence-of-a-loss.md), and open |
| T19 | a disk from another founding | Open: [bug 198](bugs/198-another-federations-ledger.md) |
| T20 | updates in the state folder | §B4 was mistaken. They are always encrypted |
| T21 | how many nodes confirm an order | §A7 and §Q7 were out of date |
| T22 | one more round under an old key | Made true: [bug 439](bugs/439-an-order-is-put-off.md) |
| T23 | the run with a billion parameters | The README named the wrong round |
| T24 | `bound` and `tolerance` | The operations guide was out of date |
| T25 | orders that ask | Made true: [bug 474](bugs/474-two-orders-do-not-ask.md) |
| T26, T27 | the codes, and the extra `transformers` | Two lists were incomplete |
