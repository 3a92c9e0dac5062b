# Bug 73: A holder that is back before the close is not caught up

Status: mended.

## How it showed

All four holders were up long before the close, and the round had the sums of three. One false sum would have made it unreadable.

## The cause

Only a further upload, or too few pledges, started a catch-up.

## The fix

Nodes catch a holder up as soon as it returns (bug 20). At the close they also give any that is still behind up to 2 s, and ask again.

## The tests

`TestAHolderThatIsBackBeforeTheCloseHelpsToOpenTheRound` in `client`.

## What it cost

Up to 2 s at a close, if a holder is still behind.

## The attack

By reading only: a holder that returns during the close, and a node that restarts. Nothing was found. A holder that needs more than 2 s at the close is still left out of that round's sums.
