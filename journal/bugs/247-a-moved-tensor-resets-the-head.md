# Bug 247: A new shape that moves a tensor between base and head resets the head

Status: mended.

**How it showed.** By reading: the checkpoint counted as another model's, and the only way on was `restore_head=False`.

**The cause.** The checkpoint had to have exactly the private tensors.

**The fix.** The rest of the head is restored. A tensor that leaves the base starts from the bank's last update, and a copy is kept of one that joins it.

**The tests** are in `python/tests/frameworks/test_head.py`.
