# Bug 428: Honest banks use up a node's file descriptors

Status: partly fixed.

An independent tester of overload found it (stress 5).

With 1,024 open files and 1,000 banks, nodes exited. Connections may now take only half of the limit, and the longest idle one makes way for a new one.

No node exited then, but a round took over 90 s. At a full port each new connection ended the handshake of an earlier one, and those banks came back within a second.
So a handshake now has a second's grace, and idle connections go first. While three quarters of the places are in use, a newcomer is turned away before its handshake, and pauses for up to 8 s.

The tester's script then passed twice. In the first run, before that pause was added, the worst round took 53 s on four busy cores. The test is `TestAFullPortClosesAnIdleConnectionAndSparesAHandshake`.

Each bank that waits for the result holds a connection. So the nodes together still need about three open files for each bank.

**What is open.** In [the final check](../final-check.md#on-the-final-code), the script passed on a quiet machine. On a busy one no node exited, but the nodes reported a sound file as damaged 110 times, each for "too many open files". There was no time to look for the cause, or to write a test.
