# Bug 628: the steps for a key with another plan drop the key holders in silence

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It breaks §H1, and takes no fault.

**The steps.** A federation with key holders lowers its bound as the manual says: `plan`, `key new --plan`, `key rotate --key`, each bank's `key accept` in advance, and `publish`. No output mentions the holders. From then on every model runs under one shared secret.

**The cause.** A new key kept the holders only if it was made with `--like`. The one warning goes to a bank that has not yet accepted the key.

**The fix.** `key rotate` gives a key that names no holders the present ones, and says so. Doing without them takes `--drop-holders`. A refusal would have been no fix, since the manual gives those steps.

**The test** is `a-key-with-another-plan-keeps-the-holders.txtar`. `holders.txtar` now gives the flag where it drops them.

**The cost.** Such a key has another id than its file, so banks consent with the id that `key rotate` prints, as the manual already said. A bank's consent still covers every difference in the key that it names.
