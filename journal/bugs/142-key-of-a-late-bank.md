# Bug 142: `publish` takes a key that a revoked bank was dealt after the rotation

Status: mended.

## How it showed

An independent tester of the operators' commands found it, with no fault: `key rotate`, `deal --add elm`, `bank enrol elm`, `revoke --bank elm`, and then `publish` of the first file.
It succeeded, and the next rounds were under a key in the revoked bank's kit (§K6). The same held for a revocation by serial number.

## The cause

A new bank gets the authority's newest key, published or not. `publish` looked only at the banks that the file's cover named when it was written.

## The fix

The burden of proof is turned round. The cover lists the names and serial numbers that the authority has struck off, and `publish` refuses a new key unless the cover accounts for
every revoked bank and every revoked serial number. No clock is involved.

- The authority notes a serial number when it strikes off its owner or replaces its private keys. It also lists its retired authorities.
- `deal` refuses a bank under a name or a serial number that is struck off, since a cover may have promised that.
- `key rotate --strike-off` takes what `publish` lists, even if the authority never knew it. So a mistyped revocation costs one more rotation, and blocks nothing for good.

## The tests

The script `a-key-that-was-dealt-after-its-rotation` in `TestKeysAndPlans` failed without the fix. It has names, serial numbers, a bank that comes back, and revocations that the authority never knew.

## What it cost

The cover has a new field, `without`. A key is also refused, needlessly, if the revoked serial number is that of a node or an operator which was dealt after the rotation.
A bank whose name was struck off can no longer be dealt again until the authority deletes that entry. An authority that does so, or whose folder is restored from before the entry, can still deal a listed bank the key.

## The attack

An independent check found no fault, and changed no product code. The tester's script now passes.

By running, on five real nodes, a new key was published after each of these: an operator, a holder and a node were revoked by name; an operator and a node were revoked by serial number, and left on the register;
a bank was revoked, and struck off by `cert renew`. Two banks whose serial numbers were revoked came back with new private keys. An authority that was restored from before all of that had one key refused,
and the next was published after the command that `publish` gave.
The guides to a restore, to new authorities and to new holder keys passed, and so did two campaigns with revocations and new keys, and four such cases of `lab/promises`.
A run of 61 rounds with three revocations and eight new keys broke no promise. A new key was also published after each of two replacements of the authorities, whose old ones were revoked.

By reading: every name and serial number that `revoke` takes is one that `--strike-off` takes, so no revocation blocks new keys for good.

Three things are awkward, and safe:

- A key that was drawn before `cert retire` is refused once the old authorities are revoked. That costs one more rotation, and by reading also if the file is published again after a restore.
- `--strike-off` takes a serial number only as `publish` prints it, while `revoke` also takes upper case and colons.
- If a bank's serial number is revoked and the authority uses `--without NAME`, as it could before, the bank can come back only after the authority deletes a file. `deal` says which.
