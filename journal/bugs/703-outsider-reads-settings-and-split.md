# Bug 703: A bank that is no member reads a job's settings and its first split

Status: fixed.

Independent testers of the trees and of secrecy both found it in 0.1.0.

**The steps.** It fetched the job's rounds with its own kit, and tried likely values against their hashes.

**The cause.** The cards had a plain hash of each setting, each round's tag had one of the trees, and zeros showed each sum's length.

**The fix.** The open card has only a key, a hash of the job's name, and whom the bank waits for. The rest is shown under the masks. Tags are keyed with the members' common key, and spare cells are random. An outsider can still test a guess of the job's name, as it could by calling `train` and getting `Forbidden`.

**The test.** `test_an_outsider_sees_nothing_that_depends_on_the_settings`.

**The cost.** One round for each roll call.
