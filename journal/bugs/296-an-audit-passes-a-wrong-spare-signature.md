# Bug 296: An audit passes a manifest with a wrong spare signature

Status: mended.

**How it showed.** The case `an-audit-fails-if-any-file-of-a-backup-is-changed-or-lacking` flipped a bit in the signature of one of a manifest's three vouchers.
The other two covered every shard, so `audit --export` passed, and said nothing. §C9 says that it fails if a voucher is wrong. The round was right, and still proven by two nodes.

**The cause.** The audit used the banks' rule, which counts the right signatures and passes over the rest.

**Why a stricter audit was not enough.** No hash covers the vouchers, nodes used the banks' rule too, and manifests never expire. So one compromised publisher could have made every later backup fail its audit.

**The fix.**

- A node drops a wrong voucher before it serves a manifest, also from a file that it stored earlier.
- Whoever asks for a full manifest, as audits and backups do, treats one with a wrong voucher as forged, and asks another node. The banks' rule is as it was.
- `audit --export` fails on one, in any model. A restore still takes that backup, and the next backup or export to the folder drops the voucher.

**The tests** are `TestBackup`, `TestAWrongSpareVoucherInTheLedgerSpoilsNoAudit` and `TestAnAuditorRefusesAWrongSpareVoucher`.
