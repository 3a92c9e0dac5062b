# Bug 18: "Safe to take a disk away" lets the last sound copy go

Status: mended.

## How it showed

Two copies had rotted since their last check, the status said "safe", and the third disk was wiped. Rot in a manifest could hide behind the page cache for ever.

## The cause

The status accepted a check of any age, and small files were read from the cache.

## The fix

`sealedsum status --reread` has every node read all its files again, in every model, and waits until they have mended what they found. The runbook uses it, and the status prints "safe" only then.
Every read first drops the file from the page cache, on Linux. No check can exclude rot that comes after it, and `safe_to_remove_one` without the flag still rests on earlier checks.

## The tests

`TestStatusDoesNotLetTheLastSoundCopyGo`, which follows the runbook, and `TestEveryReadOfAFileReachesTheDisk`.

## The cost

One read of every file for each disk that is taken away, and a new endpoint, `POST /v1/reread`.

## The attack

An independent check found that the mend of bug 66 had opened a new way to this one. Two nodes called a file lost while the third was down, and no longer counted it as unfinished.
When the third came back with the last copy, `safe_to_remove_one` was true before they had fetched it. Such a finding now lapses when a node that was not asked comes back.
`TestTheLastCopyMayNotGoJustBecauseItWasOnceThoughtLost` failed before. A second check read this further mend, and found no fault. It ran nothing for it.

The rest was read. No answer can exclude rot that comes after the last read, so the plain answer differs from `--reread` only in how old that read may be. The command's text and the runbook ask for `--reread`.
