# Bug 625: values that only their metadata had made stale stay refused (K54)

Status: fixed.

It was a known issue of 0.1.0. A bank that forgot `--ignore-metadata` once could never send that file.

**The cause.** The state folder noted a file's base before the call was refused, as if the user had named it.

**The fix.** A base that only the metadata names is noted when the update is about to be signed. One that `--after` names is noted at once, as before.

**The test.** The script `forgotten-ignore-metadata`, which was expected to fail.

**What it cost.** Nothing.

**The attack.** None has been made yet.
