# Bug 511: One lying node can prolong a close that was put off

Status: open.

It follows from the fix of [bug 423](423-saturated-nodes-leave-banks-out.md), whose author found it by reading. Once the nodes have seen any real delay, one that lies about its banks can use the whole bound, which is one more deadline.

That breaks §Q2, by which one node cannot put a close off. It costs only time, and the old bug left punctual banks out, so that fix stays.

No fix has been tried, and there is no test yet.
