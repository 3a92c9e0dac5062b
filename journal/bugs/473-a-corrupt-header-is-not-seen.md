# Bug 473: A piece with a corrupt header passes for sound

Status: fixed.

## How it showed

It was a stated limit, K49 in the list. `status --reread` could call a disk safe to remove, though another node would lose its copy at its next start.

## The cause

A running node finds a piece by an index in memory, and so never looked at the header that the next process finds it by.

## The fix

Every read checks the header, which it had fetched anyway, and writes a corrupt one again from the index. If that fails, so does the read.

## The test

`TestARecordThatWasReadBackOutlivesARestart`.

## What it cost

A checksum of 256 bytes for each read.

## The attack

An independent tester of the fixes corrupted headers, reread, and restarted all nodes. Nothing was lost, but no header was seen to be written again, so only the test shows that.
