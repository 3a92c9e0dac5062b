# Tests changed with the zones of a shard, the asking of nodes, and key holders' shares

A model made these changes.

| test | change | reason |
| --- | --- | --- |
| `TestReplicasAreInThreeZonesThoughOneZoneIsSmall`, expected to fail | Replaced by `TestNoZoneHasBothOfAPiecesFirstCopies` and `TestNoShardLiesInOneZoneWhileAnotherHasAUsableNode` | It asked for three zones in every group although one zone has one node, which would leave one group for 10,000 banks. No promise needs that ([bug 77](../bugs/77-two-replicas-in-a-zone.md)). The new tests check what the promise says, over more than 2,000 layouts. |
| The planted bug "one node's word", in `lab/simulation/liars` | Its patch to `OnWitnesses` was rewritten | The loop that it patched is gone. It still lets one node's yes pass once the others have been tried. |
| `TestOneNodeCannotSetBackTheLatestRoundInABanksStatus`, `TestARoundWithAFalseSumCanBeFetchedThoughALaterOneHasPublished` and `TestARoundThatALateSumHasMendedNeedsThatHolderNoMore` | No longer expected to fail. Their bodies are unchanged | Bugs 438 and 526 are fixed. |
| `TestAHolderDeletesTheSharesOfEarlierRoundsOnly` and `TestSharesAreDeletedOnlyOnceTheirRoundIsRecordedAsEnded` | The first round now gets every holder's sum before the next is unmasked. No assertion changed | A round with fewer sums is now kept for 12 rounds ([bug 526](../bugs/526-a-false-sum-loses-a-round.md)). `TestSharesOutliveTheNextRoundOnlyIfALateSumMayNeedThem` checks that it goes then. |
| `TestABanksNextCommandResumesItsTLSSession` | It calls `OpenRound` in place of `Status`. No assertion changed | It has one stand-in for a node, and `Status` now needs two. `OpenRound` makes the same single request that `Status` made. |

## The verdict

Another model, which wrote none of this, read the diffs. Every test that passed before is as strict now.

The test of zones was expected to fail, and its replacements ask for less than it did: two zones for each shard, and not three. That is what the guarantees promised before too, and they now say that one zone may hold two replicas.

Two changes were not listed, and neither weakens a check. The planted bug "retirement is believed" was rewritten for the new code, and still makes every retirement count as proven. The test of bug 438 moved to `client/latest_in_status_test.go`.
