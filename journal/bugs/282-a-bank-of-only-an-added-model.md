# Bug 282: A bank that is enrolled only in an added model cannot open it

Status: partly mended.

**How it showed.** The manual said to enrol a bank in each model that it concerns. After `bank enrol --model cards`, the list showed the bank as active, and it was told that it is not enrolled.

**The cause.** A bank learns of an added model from the first model's orders, which only that model's banks may read.

**The fix.** `bank enrol --model` warns that such a bank cannot open the model yet, and says to enrol it in the first model and suspend it there.
The command does not do that by itself, because the bank can then read the first model's rounds. Nor could nodes keep those from it for sure: every model's key is derived from the one in its kit.

**What failed.** The command first refused such a bank. That broke a program that enrols a bank in the added model and then in the first,
which the release allows. `TestEveryAverageIsRightThroughMixedChanges` met the refusal.

**The test** is in `a-key-changes-only-what-it-changes.txtar`.

**Why it is still open.** Nodes could let such a bank read only the first model's orders and mail. But a bank is revoked in the first model's chain, which refuses a name that is not on its roster.
So the fix needs a new kind of member there, or it would let in a bank that cannot be expelled. That was not built. `TestABankOfOnlyAnAddedModelCanLearnOfIt` is expected to fail.
