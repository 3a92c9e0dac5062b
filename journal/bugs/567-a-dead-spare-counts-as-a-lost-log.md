# Bug 567: A dead node without a vote counts as a lost log

Status: fixed.

An independent tester of the core found it on four nodes, of which one had died a round before. Two voters lost their disks, and the third had every receipt. `recover --missed-nothing --gone` was refused, so the open round had to be given up.

The word is taken only if fewer than three logs are lost. That count included silent nodes that were no members, and had no log. It now leaves them out. They must still be named as gone.

`TestADeadNodeWithoutAVoteIsNoThirdLostLog` failed before, and the tester's script now passes with a dead voter and with a dead spare. The fix costs nothing.

It has not been attacked.
