# Bug 284: The nodes could read a model's initial weights

Status: mended.

**How it showed.** With `--differences`, `dev up` and `model add` gave the nodes the weights in their file, unencrypted, unless `--initial-digest` was given. Backups had them too. A pretrained model may be private.

**The cause.** An operator has no key, and the copy let banks start with no file of their own.

| option | why, or why not |
| --- | --- |
| the first bank seals a copy, and signs it | any bank could replace it, and could choose the running statistics, which the digest leaves out |
| the operator encrypts to each bank's certificate | a new kind of mail, to be sent again for each bank that joins before round 1 |
| a trial writes the base into every bank's state | a copy for each bank before `dev up` returns |
| **pin the digest, and banks bring the file** | they need the file in order to train anyway, and the Python loops give it by themselves |

**The fix** is the last. Nodes refuse an index that names no key. A trial cluster has a bank's kit at hand, so it seals a copy with that, and the operator signs it.

**The tests** are `differences.txtar`, which looks for the weights on the nodes' disks, and `TestNodesTakeNoInitialWeightsThatAreNotSealed`.
