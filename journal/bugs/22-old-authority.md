# Bug 22: An authority that was restored from a backup loses a key, and stops every round

Status: partly mended.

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

**What is left** takes three faults together: a restored cluster, an authority from an old backup, and a clock that is or was wrong. The cluster then has no letters to compare with, and the rounds move to a key
that banks refuse. To a bank, that letter looks just like an old one that a node replays, so it cannot take it. Rounds wait until the authority has copied the two files and rotated again.
`TestABankTakesTheKeyOfARestoredAuthorityWhoseClockWasFast` shows the bank's part, and is expected to fail. Keeping the letters in backups would mend it, and was not tried.
