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

## The split of `TestSeedsWithRuns`

Somebody who did not write the change read it. **The three tests are as strict as the one, and stricter in one way.**

- They play `FirstRunSeed` plus 0 to 3, 4 to 7 and 8 to 11, which are the same twelve scenarios. Each seed sets all of its own randomness, so it does not matter which process plays it.
- Any violation still fails its test. Each third must reach both events, where the twelve had to reach them together.
- The other users of `playAll` still play twelve seeds. CI finds the new names by listing the tests, and nothing else named the old one.
- One blemish: a failure names its seed as 0 to 3 in all three tests. Add 4 or 8 to find the scenario.

## The wait for a renewal in `TestTwoYearsOfAFederation`

Somebody who did not write [the change](../tests-that-raced.md#a-renewal-that-the-banks-had-no-time-to-pick-up) checked it, with the race detector. **The test was wrong, and not the product. The new one is as strict.**

In the failed run, round 10 was abandoned, and round 11 opened 2.3 s before the renewal and closed 0.4 s after it. The test then skipped 20 minutes, past the certificates' end.
A bank that had uploaded already had no further upload before which to look. Its other calls look only once in a twentieth of the time that is left, which was a minute. The guide said "with any call", and now gives that interval.

In a copy, 19 banks were made to upload to that round before the renewal. Each row was run once.

| test | product | result |
| --- | --- | --- |
| the old one | as it is | failed with `expired certificate`, as before |
| the new one | as it is | passed |
| the new one, with 20 s of patience | a bank that has two keys drops every letter | failed: a bank's certificate ran out |

The assertions and limits are the same. The wait is the same too, except after the abandoned round. There it is one round longer, and ends after the first upload that every bank must begin after the renewal.

Without that forced order the test can miss such a bug. It passed with the planted one, probably since the banks got the key and the renewal in one letter. It also passed when only the look before an upload dropped the letter,
probably since the other calls then took it. The old test was not run with those two, and by reading has the same gaps.

## Not checked by anybody else yet

The other changes in [tests that raced](../tests-that-raced.md).
