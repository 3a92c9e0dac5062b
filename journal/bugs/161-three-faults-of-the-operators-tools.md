# Bug 161: Three faults of the operator's tools: a refused key, an unlisted renewal and a backup's false alarm

Status: mended.

## How it showed

An independent tester of the operator's tools found them. None loses data.

1. After an expulsion had left fewer banks than the quorum, `publish` refused the new key. An operator who then lowered the quorum had the next round publish under the expelled bank's key.
2. `bank list` showed nobody waiting for a renewal that ended before the present certificates.
3. If every retained round expired during a backup, it said that the folder had rounds which the cluster did not.

## The cause

1. Every change of the settings checked the quorum against the active banks, even one that left the quorum alone.
2. The certificate that ended later was taken for the newer.
3. The check for a ledger without rounds came after the expired rounds had been dropped from it.

## The fix

1. Only a change of the quorum makes that check. The key's weights are still checked when the bank that completes the quorum is enrolled, or the quorum is lowered.
2. The nodes also record when each certificate starts. A renewal is waiting until the member has called with it, or with one that starts later.
3. The backup begins again with a new snapshot. After five tries it says `unavailable`, and why, and keeps the old index.

A read-only kit still goes on with whichever certificate lasts longer. `bank list` then shows its shorter renewal as waiting, and the guide says what to do.

## The tests

`expulsion-below-quorum.txtar` and `shorter-renewal.txtar` in `cmd/sealedsum/testdata`, and `TestABackupThatTheRoundsOvertakeBeginsAgain`. Each fails without its fix. The tester's three cases pass.

## What it cost

Each `expiry/` record in the ledger has 21 more bytes. A backup that the rounds overtake takes up to five times as long.

## The attack

An independent check found no fault. The tester's three cases pass, and the three tests fail without the fixes. On real processes it also tried these:

1. It expelled two of eight banks under a quorum of eight, with two models, published a key, and restarted every node. A quorum of 7 or 9 was refused. With 6, both models published the right average under a new key. A backup of that was restored, and the rounds went on.
2. `bank list` had the right number of banks waiting after a new key, a shorter renewal, new private keys, two renewals in a row and a restart of every node.
3. Of the backup, it ran only the tester's case and the tests.

By reading only: which certificate is newer now depends on the authority's clock. If that is set back between two renewals, by more than the time between them, the second is not shown as waiting.

## A clock that was set back

A test confirmed that, and it is mended for two renewals. A letter's edition is ahead of the authority's clock after such a change. The nodes then give its certificate the start of the one that was published before,
so it counts as the newer. `TestARenewalThatStartsBeforeTheLastOneIsListedAsWaiting` fails without that. It costs one more read of the ledger for each such letter.
Until the clock has caught up, a member that gets new private keys may be listed with its old certificate. An independent check saw the test fail without the mend, and the tester's case of the renewal still pass. It only read the rest, and set back no real clock.

It stays if the member's certificate was never published, because it came with the kit or with new private keys. A certificate has no edition. So the nodes cannot tell that case from a member that has
had a newer certificate by hand since the letter was made, and to list that member as waiting would be wrong with a right clock. `TestARenewalThatStartsBeforeTheDealtCertificateIsListedAsWaiting` was expected to fail.

## The rest, mended

Each certificate now states the authority's edition, as its subject's serial number, and the postbox orders certificates by that. One with none is the oldest, and two of those
still go by their starts. That deleted `succeed` and its read of the ledger. Editions alone would have been wrong after an authority is restored to lower ones, so the
postbox also follows the kit's other rule: a certificate that both starts and ends later replaces the other. The test above has lost its mark.
