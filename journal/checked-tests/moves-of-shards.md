# Changed tests: how often shards move

A model made these changes, and [another has checked them](last-changes.md).

| test | change | reason |
| --- | --- | --- |
| `TestSpeedsThatKeepWaveringMoveARoundsShardsOnlyAFewTimes` | It wants exactly six moves in 150 s, and not exactly three | The wait between moves no longer grows beyond 30 s. After its third move, a round could not follow a machine for 160 s ([the reasons](../shares-by-speed.md#the-first-round)). |
| `TestALoadIsKnownOnlyWhileThereIsWork` | It also checks the load's new field `Seconds` | |
