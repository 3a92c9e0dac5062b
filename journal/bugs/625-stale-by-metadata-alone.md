# Bug 625: values that only their metadata had made stale stay refused (K54)

Status: fixed.

It was a known issue of 0.1.0. A bank that forgot `--ignore-metadata` once could never send that file.

**The cause.** The state folder noted a file's base before the call was refused, as if the user had named it.

**The fix.** The note says if only the metadata named the base, and `--ignore-metadata --no-base` passes over such a note. One that `--after` has named binds as before.
A first attempt wrote the note only once the update was signed, and did nothing, since the node refuses only after that.

**The test.** The script `forgotten-ignore-metadata`, which was expected to fail.

**What it cost.** Nothing.

**The attack.** None has been made yet.
