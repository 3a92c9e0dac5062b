# Changed tests: an override is announced before it acts

Somebody who did not write the mend of [bug 183](../bugs/183-a-voter-that-missed-an-override.md) has checked these.

| test | the change | verdict |
| --- | --- | --- |
| `TestWhenANodeOverrides`, and the other tests of who overrides in `recovery/override_test.go` | They look for the announcement, where they looked for the override. | As strict. Every override begins with it, so a test that forbids one now forbids more. `TestScripts` shows that the override follows. |
| `TestScripts` | "And then goes ahead" has the announcement as a step. Two scripts are new. | Stricter. |
| `TestAVoterThatMissedAnOverrideDoesNotGoOnFromBeforeIt` | It is no longer expected to fail. It has two and four voters, and asks that neither half goes on, and that the status asks for a first round alone. | Stricter. Its reports name no node without a vote, so it missed a case that now has a test of its own. |
| `TestTwoOfThreeVotersThatMissedAnOverrideDoNotGoOnFromBeforeIt` | It is no longer expected to fail. The second override now hears the note that the first left. | As strict. The old steps had no place for a note, so no fix could have passed them that lets the first override act. The same case passes on real processes. |
| `TestNorDoesOneOfTwoVotersThatAPromotionHasMade` | It looks for the announcement. | As strict, though the rule about half of the voters would now pass it by itself. |
| The simulation's node | It keeps and reports notes, and dropping a log leaves them on the disk. | As strict. The real node does the same. The draws of `TestDisasters` changed, and the bug's file names the seeds that then failed. |
| The planted bug "an override waits for nobody" | It takes out a second wait as well. | A coarser bug is easier to catch, so this asks less of the simulation. Acceptable, since `TestWhenANodeOverrides` was seen to fail with only the first wait taken out. |
