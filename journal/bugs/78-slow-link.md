# Bug 78: A slow link, or many replaced nodes, shuts a bank out

Status: mended.

## How it showed

At 20 kB/s, a letter never arrived within its 5 s. With many dead nodes in the kit, no two live ones were asked.

## The cause

The time for a letter was fixed, and only the first eight nodes were asked.

## The fix

The time doubles after each attempt that runs out of it, also when a fetch or `check` needs the letter. All nodes are asked, eight at a
time.

## The tests

`TestABankOnAVerySlowLinkStillSubmitsAfterARenewal`, `TestABankOnAVerySlowLinkFetchesUnderAKeyThatItHasMissed` and
`TestOneRunningNodeIsEnoughAmongManyThatAreGone`.

## What it cost

A fetch that lacks a key now waits out an outage, as other calls do.

## The attack

Only the bank's side of collecting a letter was read, and nothing was run. Nothing was found.
