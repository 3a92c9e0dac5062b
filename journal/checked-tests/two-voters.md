# Changed tests: two voters after an override

Somebody who did not write the mend of [bug 177](../bugs/177-the-second-of-two-voters.md) has checked these. The last two are cases of the script that found the bug, which is not part of the project.

| test | the change | verdict |
| --- | --- | --- |
| `TestTheFirstOfTwoVotersGoesOnWhenTheSecondHasLostItsDisk` | It is no longer expected to fail. | As strict. It fails without the fix. |
| The case with one survivor and one new node | Three more banks submit, and not four. | As strict. The quorum is four, so the round publishes only if the earlier receipt was kept. |
| The case with two nodes left of three | It asked that the ledger go on with no operator. It now asks that it does not, and then gives an override. | Not as strict. It tests the fix, but what the first case asked for is still not so. The bug is now marked as partly mended. |

That mend has since been undone. The first test is expected to fail again, and `TestTwoVotersWaitUnlessTheFirstIsVouchedFor` went with the mend.

Somebody who did not undo it has checked the tests that changed then.

| test | the change | verdict |
| --- | --- | --- |
| `TestAVoterThatMissedAnOverrideDoesNotGoOnFromBeforeIt` | It now has a pair that a removal has left, and is still expected to fail. Its old steps are in `TestNorDoesOneOfTwoVotersThatAPromotionHasMade`, which must pass. | Stricter. The new steps are those that still publish a round twice on real processes. |
| `TestTheFirstOfTwoVotersGoesOnWhenTheSecondHasLostItsDisk` | It is expected to fail again. | Right for an open bug. Its steps are the same. |
| `TestTwoVotersWaitUnlessTheFirstIsVouchedFor` | It is removed. | Acceptable. It came with the mend, and tested the bounds of an exception that is gone. Its seven cases of waiting went with it. |
