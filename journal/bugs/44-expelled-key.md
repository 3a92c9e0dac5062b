# Bug 44: Five ways back to an expelled bank's key

Status: mended.

## How it showed

One node deleted the orders, opened a finished round again, had a rotation dated far ahead, or invented a model. Or one operator moved an added model to the old key.
Each time a bank uploaded under a key that an expelled bank held.

## The cause

Which key an honest node named rested on round numbers, which any node can forge, and on each model's own list of former keys.

## The fix

One rule, which looks only at the first model's signed orders: after a revocation of a bank or a serial number, a node names only the newest key, or one that came into use after that revocation.
So it does not matter which came first, the revocation or the new key, nor whether the first model ever had the old key. The orders are on each node's disk (bug 1), and `publish` takes
the models' names from them. The older rule of one last round stays for rotations with no revocation.

The open round under the old key can then get no more uploads. `publish` or `revoke` abandons it unless it can close as it is: it has its quorum, and waits for no more weight. If they are interrupted, `status` says what to do.
`publish` prints each model's first round under the new key.

## The tests

`lab/liar/expelled_key_routes_test.go` has the five ways, and `TestAKeyThatWasReplacedBeforeARevocationTakesNoMoreUploads`. `TestAnExpulsionAbandonsARoundThatWaitsForWeight` is there too. `membership.txtar` and `models.txtar` follow the guide.

## What it cost

The round under way at an expulsion was lost with its receipts, in every model, unless it could close as it was. [The key now waits](#the-key-waits-for-the-open-rounds).

## The attack

`TestAKeyThatWasReplacedBeforeARevocationTakesNoMoreUploads` was run with the rule switched off, and fails. By reading: two new keys before the first comes into use, a key that the first model never had,
and a revocation repeated after a restore. No way back to the old key was found, other than [bug 45](45-old-key-after-a-restore.md).

**Found, and mended:** `publish` did not abandon a round under a barred key that had its quorum and waited for more weight, which could never come. The status now has `awaits_weight`,
and `publish`, `revoke` and the status treat such a round as one without its quorum. The new test fails without that.
A second check read that mend, and found no way to the old key. With several groups, a node's count of weights can be some seconds behind its count of receipts. `publish` may then leave such a round open, and the status says to abandon it.

[The eighth attack](../eighth-attack.md) found a sixth way, by running it. A bank had encrypted an update before an expulsion, and no node had taken a piece of it. After the new key, one node said that it lacked that round's pieces, and the bank sent them
under the expelled bank's key. A bank now mends only a round for which it has noted a claim, a receipt or a result. `TestANodeCannotAskForCiphertextThatWasNeverSentUnderAnExpelledBanksKey` in `client` failed before.

Another check got round that mend, by running it. The round published without the bank, which noted the result and only then downloaded it. During a slow download the node asked again, and got the pieces.
A bank now deletes its ciphertext before it downloads a round that lacks it. `TestANodeCannotAskForCiphertextThatWasNeverSentWhileTheBankDownloadsItsRound` failed before.

A further check ran that mend. It held when the download failed, and it deletes no ciphertext of an update that is in the round although its receipt was lost (`TestAFetchKeepsTheCiphertextOfAnUpdateWhoseReceiptWasLost`).
It did not hold when the bank could note the result and then not keep the manifest, which has the same cause as what follows.

A node could still ask for such pieces if the bank was killed just between that note and the deletion, or had signed another encryption for the same round.
`TestANodeGetsNoCiphertextThatTheBankNeverSigned` showed both. The cause was that the bank asked only whether it had a note of the round.
It now notes each encryption before it signs it, in the state folder's `signed`, and sends again only one that has a note or the receipt. That costs one more small file and sync for each upload.
`TestAFetchThatEndsEarlyLetsNoNodeAskForCiphertextThatWasNeverSent`, which that check wrote, failed before this mend and passes with it. The check also read the mend, and found no fault. It did not attack the count of sketches.

One more check read the notes in `signed`, and ran their test. It found no way to the pieces or the shares of an encryption that has no note and no receipt.

## Receipts that need not be lost

[Bug 345](345-a-readers-serial-costs-a-round.md) left a serial number that the cluster has never seen, such as a mistyped one. Nodes must still count it as a bank's.
They now note the serial numbers with which banks call, in a record that they wrote anyway. If only other numbers would cost a round with receipts, `revoke` and `publish` refuse, until that round has closed or the operator says yes.
`a-serial-number-in-doubt.txtar` and `dry-runs.txtar` test that. An unattended job needs `--yes` for such a number, which includes that of a retired authority.

An independent tester of the fixes tried this with an added model, a node down, and a revocation after a new key. It held.

## The key waits for the open rounds

The manual's three commands, run from a script, abandoned a round with two receipts and exited with 0. The rule is now that **no command gives up a receipt for a key without `--abandon-open-rounds`**.
It replaces the exception above for serial numbers in doubt, and `--yes` no longer does.

| option | verdict |
| --- | --- |
| Refuse while any round has receipts | With several busy models, or rounds of under a second, that moment may never come |
| A signed order that lets one named round finish under the replaced key | The easiest to use, since `publish` returns at once. But it weakens the promise that no honest node names such a key, and brings back the reopened round above. Not built |
| Hold the openings with `manual`, and undo that afterwards | A killed command leaves a setting that the next run cannot tell from the operator's own |
| Move the added models first, so that only the first is held | Nodes take a key that the first model lacks for a leaked one, so those models would get no uploads |
| **An order, `await_key`, that any new key ends** | Chosen. It needs no undoing, the status explains it, and the rule on keys is as it was |

Meanwhile the expelled bank is revoked, so no honest node takes its update or serves it a result. With a node's help it can read the rounds that were open, as it could before `publish` began. It can read no later one, because none opens under its key.
A round that can never get its quorum has no rule of its own: the wait runs out, and the error quotes the status, which says to abandon it. A revocation must not wait, so where it would strand receipts it is refused without the flag.

**The cost.** Every model waits for the slowest open round's quorum, and for the operator if `--wait` runs out. A liar who claims receipts holds the key up until the operator gives the flag. Each model gets one more order.

**What is left.** A round with no receipt is still abandoned, since nobody may ever send to it. At first the order's transaction had no guard on receipts, so one that landed in those milliseconds was abandoned with the round.
It now fails if any group has an entry.
A pending entry counts towards the quorum that the key waits for. If it is struck out afterwards, its round can get no other, and the status says to abandon it. That was read, and not run.

`an-expulsion-keeps-receipts.txtar` and `dry-runs.txtar` test this.

## A quorum that needs the revoked bank

An independent tester revoked the fifth bank of a summed model, whose quorum is its whole roster, while the open round had four receipts. `revoke` needed no flag, and then warned that the round cannot reach its quorum.
No key is involved, and only that bank's update could save the round. So the rule is the same as for a key: the command is refused without `--abandon-open-rounds`, and with it the round is abandoned. The dry run names the receipts.
It covers a round that waits for more weight which only that bank could bring, and the key holder whose loss leaves too few. The node answers for a bank, in the preview of the order, since only it knows who has a receipt.
A first receipt that lands between that check and the order is still stranded, and the command then warns as before. `a-quorum-that-needs-the-revoked-bank.txtar` tests this.

## Checks that were made too early, or on one node's word

An independent reviewer of the known bugs listed these at 52238234, from reading. The last is its L1.

| what could strand a receipt | the fix | the test |
| --- | --- | --- |
| It lands between the check of `revoke` and the order | If the round needs the member and is empty, the command asks the node to check that in the order's own transaction. An added model whose round needs the member takes the revocation first, in the same way. The condition travels beside the signed order, which banks of 0.1.0 must still be able to read | `TestAReceiptThatComesJustBeforeARevocationIsNotStranded` |
| A model that could not be read was taken for one with no receipts | The command refuses, and names `--abandon-open-rounds`. A model that refuses the operator still holds nothing up | `TestARoundThatCannotBeReadIsNotTakenForEmpty` |
| A new key counted a pending entry towards the quorum | The status counts the pending entries, and the key waits for a quorum of saved ones | `TestANewKeyWaitsForAQuorumOfSavedEntries`, `TestTheStatusCountsThePendingEntriesOfEveryGroup` |
| One node said that the round was empty | Two must say so before the order is signed | `TestOneNodesWordThatARoundIsEmptyGetsNoOrderSigned` |

**The cost.** If two models' rounds need the member and one gets a receipt just then, the other may have revoked it already. A revocation needs the flag while a model's status cannot be read, and abandoning an empty round takes two more calls.

**What is left.** A compromised node can keep the order for a round that really is empty until a bank has a receipt, and then file it: the witnesses do not check the condition. `TestAnOrderForAnEmptyRoundVoidsNoLaterReceipt` is expected to fail. That has had no attempt yet.
