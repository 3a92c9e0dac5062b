# Bug 495: A backup whose format number is corrupt gets the wrong advice

Status: fixed.

The independent check of [bug 151](151-a-rotten-index.md) found it, K54 in the list. The index was refused as another release's, since its number is read before its checksum.

If the checksum is wrong too, the refusal now says so, and points to the earlier indexes. That costs nothing. The test is `TestACorruptFormatNumberPointsToTheEarlierIndexes`.
