# Bug 552: A late chunk of a replaced snapshot stays on the disk

Status: fixed.

`make check-promises` found it, in one run on a busy machine. A keeper wrote a chunk while a newer snapshot replaced its own, and the 2 MB stayed until the next renewal.

The late write now clears up after itself. The test is `TestAChunkOfASnapshotThatWasReplacedMeanwhileIsNotKept`. The fix costs one listing of a folder, and has not been attacked.
