# Bug 18: "Safe to take a disk away" lets the last sound copy go

Status: mended.

## How it showed

Two copies had rotted since their last check, the status said "safe", and the third disk was wiped. Rot in a manifest could hide behind the page cache for ever.

## The cause

The status accepted a check of any age, and small files were read from the cache.

## The fix

`sealedsum status --reread` has every node read all its files again, in every model, and waits until they have mended what they found. The runbook uses it, and the status prints "safe" only then.
Every read first drops the file from the page cache, on Linux. No check can exclude rot that comes after it.

## The tests

`TestStatusDoesNotLetTheLastSoundCopyGo`, which follows the runbook, and `TestEveryReadOfAFileReachesTheDisk`.

## The cost

One read of every file for each disk that is taken away, and a new endpoint, `POST /v1/reread`.

## The attack

An independent check found that the mend of bug 66 had opened a new way to this one. Two nodes called a file lost while the third was down, and no longer counted it as unfinished.
When the third came back with the last copy, `safe_to_remove_one` was true before they had fetched it. Such a finding now lapses when a node that was not asked comes back.
`TestTheLastCopyMayNotGoJustBecauseItWasOnceThoughtLost` failed before. A second check read this further mend, and found no fault. It ran nothing for it.

The rest was read. No answer can exclude rot that comes after the last read, so the plain answer differs from `--reread` only in how old that read may be. The command's text and the runbook ask for `--reread`.

## The JSON said "safe" without a read

Two copies of a result got a flipped bit, and `status --json` still had `safe_to_remove_one: true`. The rule is now that **only the code that has just had every node read its files sets that field** (`operate.Reread`).
A node always sends false, and its old answer has the name `complete`. The status page and the alerts never said "safe", and the metric's text now says that it rests on old reads.

| option | verdict |
| --- | --- |
| True only with `--reread` | The simplest. But every program that polls `status --json` for the field would wait for ever, as a dozen test scripts do |
| Read on every `status` | A monitoring job would have terabytes read each minute |
| Compare the files' times of change | That finds a test's flipped bit, and no real corruption |
| **Read unasked if that is quick, and otherwise say no** | Chosen. It is the same code as `--reread`, with a limit of 256 MiB and 2 s |

It costs a small, idle cluster one read of its files for each `status --json` of an operator. The estimate leaves out partial sums and the snapshot, so the limit on time is what bounds the command.
`--reread` no longer sleeps for 2 s first, since a status already rests on a survey that began after the call. `a-disk-is-safe-only-once-read.txtar` fails without the fix.
