# Bug 296: An audit passes a manifest with a wrong spare signature

Status: open in part.

**How it showed.** The case `an-audit-fails-if-any-file-of-a-backup-is-changed-or-lacking` flipped a bit in the signature of one of a manifest's three vouchers.
The other two covered every shard, so `audit --export` passed, and said nothing. §C9 says that it fails if a voucher is wrong. The round was right, and still proven by two nodes.

**The cause.** The audit used the banks' rule, which counts the right signatures and passes over the rest.

**What was done.** `audit --export` now warns of such rounds, and lists them as `bad_signature_rounds`. `TestBackup` tests that.

**What is left.** It still exits 0, so the case fails whenever it strikes a spare voucher. There is no warning from `audit --round`, nor for an added model without `--model`.
Nodes use the banks' rule too, and manifests never expire. So if the audit failed, one compromised publisher could probably make every later backup fail its audit.
Nodes and backups must first drop a wrong voucher.
