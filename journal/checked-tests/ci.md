# Changed tests: certificates, late keys and the changelog

An independent check read these changes, and planted bugs in a copy of the code. The runs were without the race detector.

## The four tests on [a calendar of their own](../own-calendar.md)

The old ones had to act within seconds of real time, so a paused machine failed them with no bug. Two bugs were planted together: a node goes on showing its first certificate after a renewal, and it never notices that its own has expired.

| test | how it failed |
| --- | --- |
| `TestRenewalWithoutDowntime` | round 5 met "the certificate of node-1 expired" |
| `TestTwoYearsOfAFederation` | round 5 never published |
| `TestANodeWhoseCertificateHasExpiredIsNotReady` | the node said "ready" |
| `expired-nodes.txtar` | the status never spoke of an expired certificate |

So certificates really do expire on that calendar, in every process. **The tests demand the same outcomes as before, with one exception.** The old `TestTwoYearsOfAFederation` failed if a node took a minute to
pick up its renewal. The new one waits for that, for up to about eight minutes in all, although the guide says "at once". That minute was the race itself. By reading, a node takes its letter as soon as it sees the order.

## `punctual-key.txtar`

The planted bug had `publish` name the right round, while the rounds took the key one round later, and in a second run two rounds later. **The script failed both times**, at the first round that should have had the key.
With the same patch and no delay it passed.

## `TestTheChangelogsNewestReleaseIsThisOne`

It now also takes the heading "Unreleased, to be 0.1.0", and still compares that number with the program's. It is as strict about the number. It does not notice a release that is made with the word "Unreleased" left in.

## Not checked by anybody else yet

`TestSeedsWithRuns` was later split into three tests, so that it runs on three cores. They play the same twelve seeds, and each third must
now reach the events that the twelve had to reach together.
