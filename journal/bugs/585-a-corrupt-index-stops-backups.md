# Bug 585: A corrupt index stops every later backup to that place

Status: fixed.

[Random cycles of backup and restore](../backup-cycles.md) flipped a bit in a plain folder's `index.json`, and in an encrypted backup's newest catalogue. The next backup failed and named the file, where any other corrupt file is written again. It changed nothing.

The index says which cluster the place is from, and how far that had come. A backup reads it so as not to replace one that has more than the cluster does.
It now [goes by the stored manifests](../damaged-index.md) in that case. The tests are `TestACorruptIndexIsWrittenAgain` and `TestBackupsGoOnAfterADamagedCatalogue`.
