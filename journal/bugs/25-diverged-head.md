# Bug 25: diverged training overwrote the only copy of a bank's head

Status: mended.

## How it showed

After one unscaled batch the update was refused, but the checkpoint already had the ruined head, and every restart
loaded it.

## What caused it

`Member.prepare` saved the head before the base was checked, and refused only NaN.

## The fix

The base is checked first. That is not enough with `clip=True`, or if only the head diverges. So a save that makes the
largest value of a private tensor more than four times as large, and larger than 4, first copies the old checkpoint
beside it, and logs where. No such copy is ever deleted. Nothing can recognise a head that gets worse without growing,
so the state folder still needs a backup.

## The test

`test_training_that_diverges_does_not_replace_the_only_copy_of_the_head` and
`test_with_clip_a_head_that_diverges_leaves_the_last_sound_one_beside_it` in
`python/tests/frameworks/test_loop_holds_up.py`.

## What it cost

One copy of the head for each such jump.

## The attack

An independent check read every way to the checkpoint, and found none that saves before the checks. The test failed when
the save was put first. A head that worsens slowly, or grows less than fourfold in each round, still leaves no copy.
