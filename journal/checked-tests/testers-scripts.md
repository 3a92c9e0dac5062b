# Testers' scripts that a fix made wrong

The scripts that showed the bugs of 5a25a4ca are not part of the project. Four of them demand that a step succeeds which a fix now rightly refuses, and so end before their verdict.
[The patch](testers-scripts.patch) lets each go on. No verdict's condition is changed.

| script | the step | now |
| --- | --- | --- |
| `healed_reads_stall` | receipts while both disks fail their reads | the updates need only be counted, except in the control |
| `newer_archive_drops_a_saved_round` | a backup that lacks a result | it may fail, but only by saying that it lacks that result |
| `cap_ends_a_suspension` | `bank cap` for a suspended bank | it may be refused, but only because the bank is suspended |
| `revoke_dry_run_hides_lost_receipts` | a revocation that would abandon receipts | it may be refused, but only because of that round |

At first they took any failure of that step. After [a second reading](four-witnesses-and-proofs.md), any other ends the script as broken. With a mistyped flag, the last two now do.

Their library also knew only protocol 14. Since [bug 237](../bugs/237-stale-without-after.md), every script needs `--no-base` on each `submit` that has no `--after`.
