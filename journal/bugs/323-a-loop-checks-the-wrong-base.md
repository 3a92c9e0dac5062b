# Bug 323: after a restore, a loop checks and clips its move against the wrong base

Status: fixed.

An independent tester of the model of differences found it (differences 3). Restarted loops stopped with `BadUpdate`, or with `clip=True` lost 0.005 of training.

**Cause.** `Member.prepare` measured from the restored round, and the client from the lost round that the update names.

**Fix.** A loop checks and clips only what it has trained since its last update. The whole move is [left to the client](328-two-rounds-pass-the-step-bound.md), which alone has its base.

**Test.** `test_a_move_is_checked_against_the_lost_round_that_it_came_from`.

**Cost.** Such a loop reads its last update once more.
