# Bug 514: An added model's lost pieces, refused rounds and forged records raise no alert

Status: fixed.

**Who found it.** An independent tester of the operator's tools, on real processes.

**How it showed.** With two receipted pieces of an added model lost, `sealedsum_lacking_pieces` stayed 0.

**The cause.** Only the first model had that metric, `sealedsum_complaints` and `sealedsum_ledger_tampered`.

**The fix.** Each added model has the three, with its name as a label. The alerts need no change.

**The test** is in `models.txtar`.
