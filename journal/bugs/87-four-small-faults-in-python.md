# Bug 87: four smaller faults in Python

Status: mended.

## How it showed

- A big-endian `uint64` of 2^64 - 1 was summed as -1.
- `SharedBase(clip=True)` did not scale an update to the norm limit.
- `round=` with FedAdam raised `Expired` at every start, once that round was gone.
- Kills left `.unfinished-` files beside the checkpoint for good.

## What caused it

The check for large integers knew only the machine's own byte order. The loop did its own clipping. Adam's state was
wanted from that very round. Nothing looked for leftovers.

## The fix

Every unsigned type is checked. The loop passes `clip` to `submit`. A model whose round has expired loads the latest
base. Writers lock the folder, and delete what killed ones have left. PyTorch's 8-bit floats, which raised a bare
`TypeError`, are converted too.

## The test

`test_mistakes_are_refused_with_their_remedy` in `python/tests/test_sums.py`, the tests with `norm_limit` and `by_hand`
in `python/tests/frameworks/test_loop_holds_up.py`, and `python/tests/test_checkpoint.py`.

## What it cost

Nothing.

## The attack

An independent check read the changes to the loop and the checkpoint, and found nothing. The 8-bit floats still have no
test.
