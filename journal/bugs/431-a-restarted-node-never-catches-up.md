# Bug 431: A restarted node cannot catch up beside quick rounds

Status: partly fixed.

An independent tester of the rounds found it (rounds 3).

A node threw away all that it had read whenever the head had changed meanwhile. It now reads the groups again at the revision of its view.

Neither the tester's script nor a test has confirmed that yet.
