# Bug 260: A fetch puts back the local tensors of an older update

Status: mended. It was in no release.

**How it showed.** A bank's state folder was replaced by a copy from round 1, after its receipt for round 2. The fetch of round 2 wrote round 1's statistics beside the average, and said nothing.
With a local head that loses a round of its training. A submit that is killed just before its receipt arrives leaves the same state.

**The cause.** A fetch took whatever the folder kept.

**The fix.** If the manifest has an update of the bank's that is newer than what is kept, the result lacks those tensors and says so, as with a lost folder. Submitting the file again, as a duplicate, or `--like` brings them back.

**The test** is `test_local_tensors_older_than_the_banks_update_are_not_put_back`.

**A round that the bank is not in** still gave the outdated tensors, since only its manifest was read. A fetch now follows the manifests back to the kept update, and notes how far it has looked, so each is asked for once.
If the cluster no longer has one, or more than 256 lie between, it gives the kept tensors with a warning that names their round. The test is `test_a_round_that_the_bank_missed_has_the_local_tensors_of_its_last_update_or_none`.
