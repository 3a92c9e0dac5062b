# Bug 282: A bank that is enrolled only in an added model cannot open it

Status: the manual is mended; the need is a limit.

**How it showed.** The manual said to enrol a bank in each model that it concerns. After `bank enrol --model cards`, the list showed the bank as active, and it was told that it is not enrolled.

**The cause.** A bank learns of an added model from the first model's orders, which only that model's banks may read.

**The way on.** Enrol it in the first model too, and suspend it there. That was tried on a real cluster, and `docs/models.md` now says so. No test covers it.
