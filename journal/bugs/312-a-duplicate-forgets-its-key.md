# Bug 312: After a receipt that came as `duplicate`, a bank can go back to an expelled bank's key

Status: fixed.

A reader of the design suspected it, and an independent tester showed it ("leads 9"). A bank was killed just before it stored its first receipt under a new key, and submitted again. After a restore from before the expulsion, it encrypted under the old key.

A bank kept a receipt on two paths, and only the first noted the key's first use. Both now call `takeReceipt`, which notes the key before it stores the receipt, so a kill between the two leaves no gap either. A duplicate's key is that of the kept ciphertext. If that is gone, it is the key that the bank has settled on, provided that the round is under it.

`TestAReceiptThatComesAsADuplicateBindsTheBankToItsKey` shows it. The fix costs one more call, and only if the ciphertext is gone.
