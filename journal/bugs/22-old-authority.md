# Bug 22: An authority that was restored from a backup loses a key, and stops every round

Status: mended.

## How it showed

With a backup from before the last rotation, `key rotate` sent a second key numbered 2, which every bank refused. `cert renew` replaced the
cluster's only copy of the key in use.

## The cause

Keys were numbered by what the folder had, and the cluster compared only the editions of letters.

## The fix

A new key's number follows the clock, so it is never that of a lost key. The cluster refuses a letter that forgets a key of the one that it
replaces, and says how to get the key back. A restored cluster has no letters to compare with. There the banks take the new key and keep the
lost one. They still refuse a mere renewal, with an error that tells the authority to rotate.

## The tests

In `cmd/sealedsum/testdata/keys-and-plans`, `rotation-from-an-old-authority-stops-no-round` and
`renewal-from-an-old-authority-loses-no-key`. `TestAKitNeverGoesBack` shows a bank that takes the restored authority's key.

## What it cost

Generations in letters and in the names of key files are now large numbers with gaps. An authority whose clock is behind the lost key's must
get that key back first.

## The attack

Not attacked yet.
