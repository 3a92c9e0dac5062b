# Bug 557: `plan` allows no disk for the snapshot

Status: fixed.

An independent tester of the operator's tools noticed that outer momentum did not change the planned disk. For a billion parameters and four banks it was 31 GB either way. Nobody ran it on so tight a disk.

**The cause.** The plan counted only rounds. A node that keeps the snapshot has one, and takes the next only if twice its size is free.

**The fix.** The plan adds three times the snapshot, which makes that case 43 GB, or 55 GB with momentum. The script `plans-of-differences` checks both. The fix has not been attacked.
