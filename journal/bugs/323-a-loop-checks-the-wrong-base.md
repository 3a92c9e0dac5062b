# Bug 323: after a restore, a loop checks and clips its move against the wrong base

Status: open.

An independent tester of the model of differences found it (differences 3). Restarted loops stopped with `BadUpdate`, or with `clip=True` lost 0.005 of training.

**Cause.** `Member.prepare` measures from the restored round, and the client from the lost round that the update names.

**Test.** `test_a_move_is_checked_against_the_lost_round_that_it_came_from` is expected to fail.
