# Bug 431: A restarted node cannot catch up beside quick rounds

Status: fixed.

An independent tester of the rounds found it (rounds 3).

A node threw away all that it had read whenever the head had changed meanwhile. It now reads the groups again at the revision of its view.

The test is `TestANodeCatchesUpThoughTheHeadChangesDuringEveryLoad`. The tester's script ran out of time on a busy machine. Its last restart, at round 1,200, took 4 s and threw no list away.
