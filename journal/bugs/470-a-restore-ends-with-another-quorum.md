# Bug 470: A restore reports terms as repeated, and resumes with another quorum

Status: open.

## How it showed

An independent tester of the fixes found it. After the backup came a higher quorum, new terms, and the first terms again.

## The cause

Terms also set the quorum. The restore compares only the terms.

## The fix

None yet: there was no time.

## The tests

CI has no test of its own for it yet.
