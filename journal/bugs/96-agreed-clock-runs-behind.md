# Bug 96: Right clocks date a round too early

Status: mended.

## How it showed

With three nodes, one of them dead, a manifest said that a round with a deadline of 700 ms had been open for 694 ms. That happened in one of about 200 rounds.

## The cause

The fix of [bug 68](68-wrong-clock-dates-a-round.md) took each neighbour's time as of the end of the probes, which wait up to two seconds for a node that hangs. So the neighbours seemed to be behind,
and the node chose their time. The opening and the close were set back by different amounts. The real wait was never too short, since it is not measured by these clocks.

## The fix

A reading is of some moment between the question and the end of the probes. If the node's own clock fits that, to within a second, the reading counts as its own clock.
So among right clocks a step is dated by the clock of the node that takes it, as it was before.

## The tests

`TestANeighbourThatHangsDoesNotSetTheAgreedClockBack`, which is two seconds out without the fix. The first case was too rare to rerun.

## The cost

A clock that is a few seconds ahead may date a round.

## The attack

An independent check read the fix, and ran nothing for it. A node that is paused during its probes gets a window as long as the pause, and so trusts a clock that is ahead by that much, until its next probe.
That takes a wrong clock and a pause on the same node. It found nothing else.
