# Bug 526: One key holder's false sum loses a round

Status: partly fixed.

It was known from the design (K5). With one holder of four away and another lying, a round published that nobody could ever fetch.

**Cause.** Nodes cannot check a sealed sum, and banks used only those in the manifest.

**Fix.** If too few agree, a bank has the nodes ask the holders again. One that was away catches up, pledges for the same banks, and gives its sum. Any threshold that agree give the same key. Taking fewer would let three liars choose the average.

**Test.** `TestARoundWithAFalseSumCanBeFetchedOnceAnotherHolderReturns`.

**Cost.** One more call in the protocol, made only after a lie. Late sums are in no backup, and holders keep them for 64 rounds. A holder can give its first only until a later round publishes, since the shares are then deleted. Banks that train cannot get so far without this round. `TestARoundWithAFalseSumCanBeFetchedThoughALaterOneHasPublished` is expected to fail, for those that can.

**The attack** found that [a model of differences could not go on](575-a-false-sum-ends-a-model.md), and that only the holder keeps a late sum. So a round that was mended cannot be read while that holder is away,
and with differences nor can later ones, by a bank that must work through it. The nodes could store the sum beside the manifest, which was not tried, for lack of time.
`TestARoundThatALateSumHasMendedNeedsThatHolderNoMore` is expected to fail.
