# Bug 476: A bank that stops reading holds a quarter of the memory for downloads

Status: fixed.

An independent reader of the promises found that the limit of an eighth had gone from the security notes, as W13. Commit 79df1c22 had let a bank take a quarter while half was free.

It may now take an eighth, and the sentence is back. `TestOneBankHoldsAtMostAnEighthOfTheMemoryForDownloads` shows it.

By default a bank so has 16 MB under way at each node, where it had 32.
