# Bug 246: New private keys make the last update unreadable

Status: mended.

**How it showed.** By reading: after new private keys and an abandoned round, a bank trained from the same base again. That loses a round's training, and makes two sums nearly equal.

**The cause.** The file's key is derived from the bank's private key.

**The fix.** `join request` keeps the derived key in the kit, for reading only. Encrypting the file again was rejected, since that command does not know the state folders. A kit that is dealt afresh into another folder still cannot read it.

**The tests** are in `python/tests/test_trust.py`.
