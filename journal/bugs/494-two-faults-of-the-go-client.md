# Bug 494: An interrupted Go call has no code, and reports of progress overlap

Status: fixed.

An independent tester of the clients left both as leads, K94 in the list.

A call that was cancelled in the network gave `unavailable`, but one that was encrypting or decrypting gave the context's bare error. The frame of every call now gives the code.

Each transfer had its own lock around `Options.Progress`, so a submit and a fetch could call it at once. A bank now has one lock for all.

The tests are `TestAnInterruptedCallHasACodeWhereverItWas` and `TestTheProgressOfTwoTransfersDoesNotOverlap`. A slow callback now holds up both transfers.
