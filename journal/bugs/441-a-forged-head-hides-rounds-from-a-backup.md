# Bug 441: A forged ledger hides rounds from a backup

Status: fixed.

**Who found it.** The sixth attack, by a model, from reading. It is K18 in the list of known bugs.

**How it showed.** A node set the head back by one round. The backup succeeded without that round.

**The cause.** A backup takes the ledger from two nodes, but both only repeated it.

**The fix.** It first takes [a tip that two nodes have checked](../two-words.md) against their own memory, and accepts no ledger with fewer rounds. If the head is forged, it fails and says so.

A node also refuses a head with a restore that [its disk and its voter know nothing of](439-an-order-is-put-off.md).

**The tests** are `TestAForgedHeadHidesNoRoundFromABackup` and `TestAForgedRestoreHidesNoRoundFromABackup`.

**The cost** is two small calls for each model.

## Forged records

A forger could also change a round's vouchers or weight, or the head's links or founding, or delete a retained round's record. The backup succeeded with that, in each of the five cases of `TestAForgedRecordSpoilsNoBackup`.

- A backup now writes each record, and the head's links, from the signed manifests.
- A node names the founding that its own disk has.
- A node checks the very ledger that it gives to a backup, since a forger could act between two calls. It refuses one that lacks a retained round's record, and puts that back.
