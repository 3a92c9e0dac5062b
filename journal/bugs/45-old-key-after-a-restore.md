# Bug 45: After a restore, rounds go on under an expelled bank's key

Status: partly mended.

## How it showed

A backup was from before an expulsion, a new key and a renewal. After the restore the operator published the renewal first. The key's file was then refused as outdated, and rounds went on under the old key.

## The cause

`publish` stopped at a newer letter, and `round resume` never looked at the key.

## The fix

`publish` moves the rounds to a key even if newer letters are there, since those carry it too. Nodes refuse to resume a model whose key is older than the one in the banks' letters.
`publish` notes each key in the operator's kit, and `round resume` refuses if the orders lack it.

If an operator whose kit never saw the key resumes without publishing any file, nothing in the cluster knows of that key. Banks that have used it refuse the old one, and the others do not.

## The tests

`cmd/sealedsum/testdata/holders-restore.txtar`. `TestNoOperatorCanResumeUnderAKeyThatWasReplacedAfterTheBackup` in `lab/liar` shows what is left, and is expected to fail.

## What it cost

An outdated file is now refused as `stale`, and not as `bad_request`. An operator's kit has one more file.

## The attack

The case that was admitted is real, so the bug is only partly mended. In the test an operator skips the guide's step 6, and the expelled bank's key opens an upload.

No restored disk, and no bank that was offline, knows of the new key. Only the authority does. A whole mend would have `resume` need a statement that the authority signs after the restore.
Then no restore or override could finish without the authority. That was not built. Having `deal --refound` name the key in the nodes' kits would miss a restore with the original kits.
