# Bug 511: One lying node can prolong a close that was put off

Status: open.

It follows from the fix of [bug 423](423-saturated-nodes-leave-banks-out.md), whose author found it by reading. Once the nodes have seen any real delay, one that lies about its banks can use the whole bound, which is one more deadline.

That breaks §Q2, by which one node cannot put a close off. It costs only time, and the old bug left punctual banks out, so that fix stays.

`TestOneNodesWordPutsNothingOffAfterAnotherHasSeenADelay` is expected to fail.

No fix was built. A bank waits in one node's queue, so only that node knows of it. To the other nodes, a true account of that and a false one are the same messages.
A rule that ignores the false one therefore closes on a punctual bank, which is bug 423 again. Only the bank could tell them apart, by signing that it waits, and a liar could earn that signature by really keeping the bank waiting.
