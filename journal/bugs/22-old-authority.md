# Bug 22: An authority that was restored from a backup loses a key, and stops every round

Status: partly fixed.

## How it showed

With a backup from before the last rotation, `key rotate` sent a second key numbered 2, which every bank refused. `cert renew` replaced the
cluster's only copy of the key in use.

## The cause

Keys were numbered by what the folder had, and the cluster compared only the editions of letters.

## The fix

A new key's number follows the clock, so it is never that of a lost key. The cluster refuses a letter that forgets a key of the one that it
replaces, and says how to get the key back. A restored cluster has no letters to compare with. There the banks take the new key and keep the
lost one.

## The tests

In `cmd/sealedsum/testdata/keys-and-plans`, `rotation-from-an-old-authority-stops-no-round` and
`renewal-from-an-old-authority-loses-no-key`. `TestAKitNeverGoesBack` shows a bank that takes the restored authority's key.

## What it cost

Generations in letters and in the names of key files are now large numbers with gaps. An authority whose clock is behind the lost key's must
get that key back first.

## The attack

An independent check tried a wrong clock at the authority, by running, and read the rest. It found two holes.

- **A fast clock, and then an old backup, still stopped every round.** The restored authority's letters counted as old, and `publish` moved the rounds to their key all the same,
  although no bank could get it. Now the cluster calls a file merely old only if the newer letters have its key. Otherwise nothing moves, and the refusal says which two files to copy.
  The script `an-old-authority-behind-a-fast-clock-stops-no-round` failed before.
- **Banks refused a renewal that a restored cluster had published.** They now take its certificate, and their keys stay as they are. `TestAKitNeverGoesBack` shows that.

A second check read both further mends, and found no fault. It also checked the change to `TestAKitNeverGoesBack` ([the verdict](../checked-tests/second-mends.md)).

**Three faults together** still stopped the rounds: a restored cluster, an authority from an old backup, and a clock that is or was wrong. The cluster had no letters to compare with, and the rounds moved to a key
that banks refused. That is now mended in two places.

- The orders in a backup name each edition that was published. `publish` refuses a file that is older than one of those, moves nothing, and says what to copy.
  A dishonest operator can announce a false edition, but the authority can always go beyond it.
- A kit no longer judges a letter by its edition alone. It takes a key whose generation is higher than all of its own, and a certificate that both begins and ends later than its own.
  A bank that lacks a round's key, or whose certificate is near its end, reads its letter whatever the edition.

`TestABankTakesTheKeyOfARestoredAuthorityWhoseClockWasFast`, `TestAKitTakesTheRenewalOfARestoredAuthorityWhoseClockWasFast` and the script `an-old-authority-stops-no-round-of-a-restored-cluster` show this.

One wait is kept on purpose. If the lost key was made after the cluster's backup too, only the banks know of it, and they refuse a key that is numbered below it: that could be one which an expelled bank holds.
Such a cluster must not go on under its backup's key either ([bug 45](45-old-key-after-a-restore.md)). The banks' error names the file to copy. The rounds go on after the next rotation, once an operator has abandoned the round that is open.

A third check agrees with that wait: the two keys come from two copies of the authority's folder, and nothing that a bank has can show which was made later. It ran the way out, which had no test.
The rotation alone did not help, since it counts from the next round, and the open one kept the refused key. The error now says to abandon that round. The script
`a-key-that-only-the-banks-have-stops-a-restored-cluster-until-it-is-copied` follows it.

It also replayed old letters, by reading. They put no bank on an older key. A kit can be made to take an earlier certificate for the same key, but only if a wrong clock made that one begin and end later
than its successor. A later renewal replaces it.

A fourth check read the change to the error. It changes only the words.
