# Bug 68: One wrong clock spoils for good the round that it opens

Status: mended.

## How it showed

A node whose clock was two years ahead opened a round. Every bank got `forbidden` in it, even after the clock was put right.

## The cause

Certificates are judged by the round's opening time, and that came from the one node that took the step.

## The fix

A node dates its steps and orders by the median of its own clock and its neighbours', and by the earlier of two. It takes no step until a neighbour has told it the time.

## The tests

`TestARoundThatOpensByAWrongClockStillTakesReceipts` in `lab/simulation`.

## The cost

The answer to a health probe has a new field, `now`. Two wrong clocks among three still decide.

## The attack

The fix set right clocks back by the length of a probe. That is [bug 96](96-agreed-clock-runs-behind.md), now mended. By reading, a clock that is behind spoils no round, since a certificate
is judged only by its end.
