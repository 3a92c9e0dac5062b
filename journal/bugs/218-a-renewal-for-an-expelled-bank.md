# Bug 218: A restored authority's renewal gives an expelled bank the newest key

Status: partly fixed.

## How it showed

An independent tester of the operator's tools expelled a bank, and put the authority's folder back from a copy made before `key rotate --without`.
`publish` refused the next renewal, and said to copy the lost key from a bank. The renewal after that had this key sealed to the expelled bank, and `publish` took it.
Such a file is not secret, and with it the expelled bank had the key of all later rounds. No sum was wrong.

## The cause

A renewal repeats the newest keys for every bank on the register, and the old copy had not struck the bank off. `publish` looked for revoked banks only in a file with a new key.

## The fix

`publish` refuses any file that seals its newest key to a bank whose name or serial number was revoked before that key came into use. A key that no order names yet counts as later than all.
The refusal gives the `key rotate --strike-off` that replaces the key. A renewal between a revocation and the next key passes as before.
The guide, and the refusal that says to copy the key, now also say to strike those banks off again.

The authority is offline, so nothing can stop it from writing such a file. Whoever sends it out before `publish` has taken it gives the key away until the next one is in use.

## The test

The script `renewal-from-an-old-authority-gives-no-revoked-bank-a-key` in `TestKeysAndPlans` fails without the fix. It has a revoked name and a revoked serial number, and does what the refusal says.
The tester's case now passes.

`TestAnExpelledBankGetsNoNewKey` failed with the fix, since it had such a renewal published. To let through a key that no order names yet was tried, and the script above then failed: that key's own file can be published afterwards.
So that test now expects the refusal. What else it checked of the renewal is in `TestARenewalLeavesOutAnExpelledBank` and `TestARenewalNeverMovesTheRoundsToAKeyThatWasNotPublished`.

## What it cost

A renewal is also refused if the authority made a key, a bank was revoked before that key was published, and the bank has not been struck off. That key had to be replaced anyway. No format has changed.

## The attack

An independent check ran the tester's case again, and these on the real programs, with an added model. It found no fault.

- Renewals pass between a revocation and the next key, after that key, after a bank with a revoked serial number has come back with new private keys, and before and after a reshape of the first model.
- A restored authority's renewal is refused after a reshape too.
- If the cluster is restored from a backup that lacks the newest key, a renewal with a letter for a revoked bank is refused, as that key's own file already was. The new key that the refusal asks for works, and both models resume.

`cert renew --without` also gets a renewal past the refusal. The rounds then keep the key that is in the refused file, so that is safe only if nobody else has seen that file.

## In a restore

An old copy of the authority also confirmed the key that an expulsion had replaced. Only the kit that had published the newer key objected, and only at the resume.
The plan now lists each later key that the kit has seen. The authority refuses if it lacks the last, until it has made a new one. `TestAnOldAuthorityConfirmsNoKeyThatTheOperatorHasSeenReplaced` tests that.

It still writes a file for a bank that it has forgotten to be struck off. Offline, an old copy looks just like one that never struck anybody off.
`TestAnOldAuthoritySealsNoKeyToABankThatWasStruckOff` is expected to fail.

An independent tester of the fixes tried an old authority in a restore. That fix held.

## Why the rest stays

Copy the authority's folder at some moment. In one run a bank is then struck off in the original, which is lost. In another the original is destroyed at once, as when the authority moves to its offline machine. `key rotate` gets the same folder and the same arguments in both, and must seal the key to that bank in the second.
So marking a folder as a copy would not help. A fix needs another input: fresh orders from the cluster before every rotation and renewal, or letters that are useless until `publish` has taken them. Neither was tried, since each changes every procedure of the authority. So the rest is open, and not shown to have no fix.
