# Bug 428: Honest banks use up a node's file descriptors

Status: partly fixed.

An independent tester of overload found it (stress 5).

With 1,024 open files and 1,000 banks, nodes exited. Connections may now take only half of the limit, and the longest idle one makes way for a new one.

In one run of the tester's script, on a very busy machine, no node exited, but the rounds did not end within its 200 s. The project has no test of its own yet.
