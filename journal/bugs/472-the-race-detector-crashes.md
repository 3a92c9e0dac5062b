# Bug 472: The race detector crashes a test now and then

Status: fixed.

## How it showed

CI found it. The tests of `aggregator` once died with SIGSEGV on the runtime's own stack, in a `synctest` bubble.

## The cause

It is in Go 1.26.8, and no product runs that code. All timers of a bubble share one context of the race detector.
A timer that is already due is run by the goroutine that receives from it, so two threads can use that context at once.

## The fix

`.ci/race-overlay` builds the tests on a copy of the runtime's timers, in which such a timer uses its processor's context. No test has changed.
One processor for each bubble also ended the crash, but would starve the real clusters that run beside bubbles in `client` and `daemon`.

## The test

Sixty-four goroutines in a bubble each start a timer, sleep past it and receive from it, 3,000 times. That crashed in 5 runs of 5, and with the overlay in none of 20.
It is not in CI, since it would crash a plain `go test -race`.

## What it cost

CI compiles the programs once more.
