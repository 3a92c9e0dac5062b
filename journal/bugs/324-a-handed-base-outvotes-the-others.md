# Bug 324: newcomers erase the outer momentum

Status: fixed.

An independent tester of the model of differences found it (differences 6 and 8). Two newcomers and one old bank made a round, and all were 0.104 off. Where newcomers were half of a round, they could never fetch it.

**Cause.** A handed file has no momentum, and its tag counted like any other.

**Fix.** A handed base is kept apart from verified states, and signs no tag. Banks that can work out the round before use that. The others take the snapshot that most signers attest, and a newcomer checks its weights against the handed file.
Calling that tag pinned was rejected, since a minority of a round could then change every bank's base.

**Test.** `TestAHandedBaseOutvotesNobodyAndGivesWayToTheCommonOne`. **Cost.** A newcomer's fetch waits until an older bank of that round has fetched it, since only those have the momentum. With momentum, a round of newcomers alone needs another handed file.
