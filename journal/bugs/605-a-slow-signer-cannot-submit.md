# Bug 605: a bank whose signatures take 2 s cannot submit

Status: fixed.

An independent review of the design found it at 52238234.

**The steps.** With five nodes, `submit` failed after about 80 s and 30 to 40 signatures, and blamed a healthy node.

**The cause.** TLS signs in the middle of a handshake, and signatures wait in one line. The transport took that wait for the node's silence, and pinged it on a new connection, which needed another signature.

**The fix.** No time in which the device is at work counts as silence. A caller with a device greets one node after another, with one ping that all its calls to that node wait for, and they then resume that session. The same submit took 12 s and 7 signatures, on a busy machine.

**The test.** `TestAWaitForASignatureIsNotANodesSilence`.

**The cost.** With a key in a device, the first call to each node takes one more round trip.

**The attack.** An independent tester of the fixes tried it on the real programs, and it held.
