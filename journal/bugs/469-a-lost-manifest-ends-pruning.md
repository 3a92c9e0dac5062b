# Bug 469: One lost manifest makes every later backup fail, and ends `--keep`

Status: open.

## How it showed

An independent tester of the fixes found it. It came with the fix of bug 338. The rest is still saved.

## The cause

Every hole counts, and manifests never expire.

## The fix

None yet: there was no time. A backup could count as good enough if it lacks nothing that an older one has.

## The tests

CI has no test of its own for it yet.
