# Changed test: an unreadable kit

Somebody who did not write this change has checked it.

| test | the change | verdict |
| --- | --- | --- |
| `TestANodeWaitsForADiskThatFailsToReadItsKit` ([bug 164](../bugs/164-a-failed-read-of-the-kit.md)) | Its steps are now in a function that other tests share. | As strict. The cluster, the file, the fault and both checks are the same, and it starts no other node. Its time limit now begins after the kill, not just before it. It fails if the node does not try again. |

The mend of [bug 176](../bugs/176-a-lost-manifest-stops-holders.md) changed no existing test.
