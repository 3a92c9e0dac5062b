# An independent attack on the operators' commands, backups, joining and the screen

[The fifth attack](fifth-attack.md) left out the cryptography, the screen, joining, backups and the operators' commands. So somebody else read those, and that attack's
mends, and asked of each value whose word it is.

## What one party could do

We found no way to have a wrong sum accepted, or to read an update alone. But one node or one operator could keep banks on a key that an expelled bank
holds, which SECURITY.md said that neither can. Each test below, in `lab/liar`, failed before its mend.

| who | how | mend | test |
| --- | --- | --- | --- |
| one node | It names a model that does not exist, in its answer to an order. `publish` and `revoke` failed there every time, and never came to the real added models. Those went on under the old key, and counted the revoked signatures. | The names come from the signed orders. | `TestOneNodeCannotKeepAModelOnItsOldKeyByInventingAnother` |
| one operator | It signs an order with more text after the JSON. Nodes carried that out, but banks and commands looked for models, shapes and abandoned rounds with another parser, which saw an empty order. A model that was added so stopped `publish` and `revoke` in the same way, for good. | An order's text is read in one way. | `TestOneOperatorCannotAddAModelThatOnlyNodesSee` |
| one operator | It adds a model whose name comes first, and revokes the other operators in that. | Both commands go on past a model that fails, and then report it. | `TestOneOperatorCannotKeepAModelOnItsOldKeyBySpoilingAnother` |
| one node | It answers `backup` with an old ledger. The backup then lacked a revocation, a round or a model, and replaced the last good one. A node can also bring a restore about, and operators repeat only the orders that came after the backup. | A ledger is refused if it ends before what two nodes have just shown. | `TestOneNodeCannotLeaveOrdersRoundsOrModelsOutOfABackup` |

In the first three the command did fail, and said so, but the rounds went on. The last was silent. Its test stops at the backup, and does not restore it.

For the second, nodes could have refused such an order instead. We chose one parser, because that also covers any other text that two would read differently, and it
changes nothing in which orders a node takes.

## What is not mended

[SECURITY.md](../SECURITY.md#what-an-operator-must-check) now says these.

- **One node can put off a stricter quorum**, as it was known to do with a key, and the command then prints the wrong round. The log has the true one.
  `TestOneNodeCanPutAStricterQuorumOffButTheLogShowsIt` carries it out. By reading, the same goes for terms, caps and suspensions. The cause is that an
  operator signs a moment on one node's word. Asking two nodes would not help against one that forges the ledger.
- **One operator can make `publish` fail in a model**, until it is revoked. The third test shows that.
- **One node can spoil a backup**, since nobody signs the rest of its ledger. That is by reading.

One more is by reading, and takes a second kit. A bank keeps the receipts of its 256 highest rounds. A node that has it submit to 256 distant rounds pushes the true ones out,
and with them the time that `3b2e99a` uses against an expired node's key.

## What the generated liars learnt

Their operator now takes a backup where it used to read a snapshot, and the oracle holds the backup's orders to the same checks as the log. With the hole put back,
they found it at seed 567, in a search from seed 350. A search from seed 1 had found nothing when we stopped it after three minutes.
**That change was reverted.** With large rounds, the check of a call's memory failed during backups. It weighs the whole process, with the simulated nodes' disks, so we think that was a false alarm,
but we did not show it. The liars now take no backups, and this hole has only its own test.
On the mended code, seeds 1 to 900 broke no promise, with 1,530 backups that succeeded. They do not check a backup's rounds, or restore it.

They run no added model, so the first three holes have only their tests.

## What held, by reading only

- **The lag (`afc7ff3`).** A note is deleted only for a round that was fetched without the bank, or is further back than any lag reaches. A sum that overflows only makes the claim stricter.
- **A key's first round (`e60f0e0`).** A receipt can move it earlier only under a key that two nodes have named.
- **Requests.** The fingerprint and the certificate come from the same block of the file, and the fingerprint covers the seal key. Only the key is taken from a request.
  All certificates of one key have one serial number, so a renewal does not escape a revocation.
- **Answers and letters.** The files of an answer are signed, and their names come from a fixed list. A seal is tied to the federation, the edition and the certificate. An old letter is refused.
  A node's host names do not let it answer as another.
- **A backup's files.** No name from a node becomes a path, and each manifest and shard is checked against its vouchers again at a restore.
- **Adding and reshaping a model.** The command takes the base key, the terms and the limits from one node. But honest nodes refuse a barred key and weaker terms, and banks refuse other limits.
  A summed plan needs no consent, and so must not be screened: the plan's own check refuses that.
- **The screen.** The challenge depends on the whole header, and no bank is sent it. A verdict is counted on the disk before it is given. A bank's own charter gets it
  no part or challenge of another's upload. Two headers with one nonce cannot share a pledge, which is for the whole hashes.
- **The use of the cryptography.** Every signature has a purpose and a model. No label of a derivation is the start of another, and only the last field has no fixed length.
  A shape's key comes from the whole hash of its order, and a plan that an operator signs cannot change the noise. We did not judge the lattice arguments, or read the arithmetic of `standard`.
