# Changed tests: the fixes after release 0.1.0

A reviewer who wrote none of the changes, a model, read every change from commit 52238234 to 6f9d21b4 in a test that the release had.
Only the attacks on histograms were run. Every other verdict is from reading. Tests that only gained cases, or that call a function in a new form, are not listed.

## Fault tests

| test | verdict |
| --- | --- |
| `TestSeedsWithRuns` and its two twins | **Slightly laxer.** Seeds 4 to 7 no longer reach "run of pieces: unavailable", so each test plays up to eight more until one does. Every old seed is still played and checked. But the further seeds are those of the next test, so one seed can now reach the event for all three. Further seeds of each test's own would be as strict, and each test has since been given those |
| `TestAWaitingBankSendsAgainWhatEveryDiskHasLost`, `TestEveryCopyOfAPieceIsGone`, the runbook's test for lacking pieces, and two in `test_after_a_loss.py` | They follow [bug 612](../bugs/612-a-receipt-behind-an-entry-on-two-disks.md). They wanted a receipt behind a lost update, and now forbid it. The faults and the final checks are the same |
| `TestAReceiptFromTheOnlyTwoNodesThatWorkOutlivesTheirDisks` | As strict. It still shows the same loss, as an expected failure |
| The scenarios `retiring.txt` and `retention.txt` | Stricter. A round expires only with a third copy of its manifest ([bug 611](../bugs/611-a-round-expires-with-its-manifest-on-two-disks.md)) |
| The load test's check that every call is answered | A bank that is told that its entry was struck out now counts as answered. That is laxer in a round with a fault, and rightly, since it is an answer. With no fault, a lost entry fails the run |
| The faults' script, on repeating a restore | As strict. It repeats one in fewer cases |
| `lyingBank` | As strict. A bank now reads its kit again, so the kit must name only the liar |
| Campaigns without `Training` | They follow [the new default](../bugs/623-short-downloads-by-default.md), and no longer ask for low bits. Those with it, the liars, the check of the promises and the tests of low bits choose the old setting |

## Tests that were put back

| test | verdict |
| --- | --- |
| `withStrikes` | Stricter. A missing pending entry is excused only if a fault overlaps its round |
| The bench's help after two lost disks | Stricter. In a healthy cluster no bank helps, however new its receipt |
| The rig's help with two old disks | Stricter. Four voters get none. The second fault at once is back, as an expected failure of bug 464 |
| `lab/fault` and the campaigns | They run on a disk again |
| The starved nodes' rate | Back with its old figures, in a case of its own, which also wants 85% of those receipts in the burst. It is an expected failure of bug 200, and **any failure of it is excused**, even a crash. The case that the release had checks what it did |
| The wait for a receipt, the cut on five nodes, the wait for a checkpoint on small disks, and the liars' excuse for missing witnesses | Back, or bounded in time |
| The only sound snapshot, `checkMarks`, and a tree job's restart before every call | Back as they were |
| `TestFingerprintStopsMiscounts` | Stricter. Its old runs are unchanged, and each seed is also played with a sum as the third copy. Those runs match the status only loosely, but no round may publish |
| The tests of bugs 202, 248 and 253 | Back, and they want a refusal. A founder's file of zeros is a new expected failure of 248 |
| The tests of bugs 273 and 286 | Back under their names. They want the founding refused, and then the right result for each stated role |

## Other tests

| test | verdict |
| --- | --- |
| `test_a_real_file_needs_no_flags` | **It now wants the opposite**: a refusal, and then the old results with the drafted statement. The fixes of [273](../bugs/273-a-trained-mask-is-never-averaged.md) and [286](../bugs/286-a-trained-tensor-named-like-a-statistic.md) name that cost. Other tests of files state their roles, and check the same |
| `test_what_histograms_show.py` | As strict in bits, but not in columns, as is told below. It has a third attack and another table |
| The other tests of [trees](trees.md#counts-of-rows-and-grouped-bins) | As strict |
| `test_a_stranger_that_keeps_interrupting_undoes_no_step`, which is newer than the release | **Laxer** since commit 6f9d21b4. It allows 29 interruptions, where it allowed 8. The job must still end before the stranger stops, with the same model |
| A newcomer's first base | Stricter. It wanted a wild round adopted, and now wants it [declined](../one-state-for-a-base.md) |
| An optimizer after a revert | As strict. It must have no state, where its momentum had to be zero ([bug 672](../bugs/672-revert-makes-rmsprop-nan.md)) |
| `TestAnotherDrawIsToldFromTraining` | Stricter. Two more models must have a start ([bug 248](../bugs/248-unrelated-initial-models.md)) |
| Tests that now give `rows=`, `among`, `--drop-holders`, a consent or a confirming file | They follow bugs 617, 624, 628, 618 and 253. Their checks are the same |
| `plans-of-differences.txtar` | The disks are larger, since [more rounds are kept](../bugs/610-a-retained-round-of-differences-cannot-be-fetched.md) |
| The expected failures of bugs 99, 145, 282, 589, K26 and K54 | They must now pass. A script no longer expects the warning of 282 |

### The attacks on histograms

A row counted as exposed if an attack found 10 of its 20 bins, which is 60 bits. Bins are now summed in groups, so the test counts bits.
With four bins in a group, 60 bits take 15 columns. One run on each of five of the test's tables gave these figures for the loudest cells. The attack on equal cells made no claim.

| table | bins in a group | most columns found | most bits found | rows with 10 columns or more |
| --- | --: | --: | --: | --: |
| balanced | 1 | 8 | 48 | 0 |
| amounts | 2 | 9 | 45 | 0 |
| rare | 4 | 11 | 44 | 61 |
| weighted | 4 | 11 | 44 | 66 |
| weighted, 100 trees | 4 | 12 | 48 | 184 |

So the old count of columns would fail on three tables. It does not fit groups of four, where independent guesses would give about 6 such rows in 20 trees.
No row shows more bits with groups than the worst does without.

## Promises

| promise | verdict |
| --- | --- |
| §N58 | It follows the fixes of 273 and 286. A founding that went on with a guess now stops |
| §N53 | **Its words are unchanged, and no longer hold for a founding.** A file with running statistics or a mask needs a flag or a statement. It is now listed as given up |
| Promise 11, "with the built-in ledger" | **Narrower**, and no bug's file explains it. A receipt is no longer said to be in three logs of your own etcd, although §F17 extends the other promises to that |
| "Nodes of two neighbouring releases", and "just one other bank's upload" | Narrower in words. They now say what §V1 and §X5 already said |
| The opening of the guarantees | It admits that some open bugs break them, and demands the same |
| §X11, §N28, the older snapshots, and the earlier updates behind a receipt | Stronger |

## Later changes

A second reviewer who wrote none of the changes, a model, read every change to an existing test from commit 6f9d21b4 to 0c11b6b5. Nothing was run. Tests that only gained cases or checks are not listed.

| test | verdict |
| --- | --- |
| `test_the_network_is_always_that_of_a_plain_model` | **Weakened by one seed.** It played seeds 0 and 1, and now plays 0, 7 and 11. Nothing explains why seed 1 went, and it should come back. The change to the plain model [is explained](../one-state-for-a-base.md#what-the-seeded-test-found) |
| `test_a_stranger_that_keeps_interrupting_undoes_no_step` | **Weakened in one respect.** It is stricter in that no step may go back. But the job need no longer end before the stranger stops, so a job that repeats one step through all 30 interruptions would pass. Two interruptions are also enough, where it wanted three |
| The test of added normalization after a revert | **Its old case is now an expected failure**, since the fix of [bug 717](../bugs/717-added-normalization.md) was taken out, as that file explains. A new case wants pretrained statistics kept |
| `TestBanksGetInWhenTheirWholeGroupFails` | It follows [bug 612](../bugs/612-a-receipt-behind-an-entry-on-two-disks.md). The last bank must get its receipt after the missing update is back. The faults and the final checks are the same. "Not before" is checked only once, when the status first names the missing update |
| `TestALogThatIsCutOffMakesItsNodeUnfitUntilItIsBack` | It follows [bug 614](../bugs/614-a-receipt-is-signed-without-a-stuck-log.md), and replaces a test that wanted a stuck log passed over. The old test showed that the wait ends. The new one shows only that the log counts as stuck. No test was added to show that the node is then marked down and receipts go on |
| `TestNoReceiptIsSignedThatTheLogOfAWorkingVoterLacks` | Stricter. It was an expected failure, and must now pass |
| `TestSeedsWithRuns` and its two twins | Stricter. The twelve old seeds are still played, and no two of the tests share a further seed |
| The simulation's checks | Stricter. They want a manifest's third copy at an expiry, each shard in enough zones, and no deletion or statement that rests on a write which may be lost. The planted bug "manifest expires" only follows a new name |
| `TestOneOperatorCannotTurnTheScreenOn` | As strict. It waits for round 2 to open, and wants the same refusal |
| `TestALongerRetentionDeletesNoSnapshot`, which is new | As strict. It plays seven rounds and retains six, to get the three snapshots that it already demanded |
| `test_a_stage_that_is_only_loaded_can_be_trained_on`, which is new | Stricter. Another program now trains the first model on in between |

**§S11 is untrue as worded** since [bug 685](../bugs/685-a-cut-between-two-sites-stops-all-deletion.md). It wants signers "in three sites where there are three".
A site whose nodes were all down or draining was already left out, against those words. Now so is one whose nodes are up, but slow, quiet or short of room.
The rest holds: three nodes have signed, the deleting node has the sum on its own disk, and the update survives any two disks. So no site loses its copy.
The promise should say "in three sites, or in all that take work", as [the page on deletions](../../docs/deletions.md) does, and be listed as narrower.

Since then, seed 1 and the bound on interruptions have been put back, and §S11 is listed as given up in that part.
