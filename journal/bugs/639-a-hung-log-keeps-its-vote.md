# Bug 639: a voter whose log hangs keeps its vote, unnoticed

Status: open. No fix has been tried yet.

An independent tester of the core found it at 52238234. It breaks §F9 and §F10. No receipt is lost, and no sum is wrong.

**The steps.** The sync of one follower's log hangs. It stays a voter, and the status has no warning. The ledger then stops when two other voters die, which five voters should bear.

**The cause.** The leader calls a member live if it answers, and does not look at how far its log has come.

**The fix to try.** Count a voter as silent if its log stays behind the leader's for 10 s.

**The test** that is expected to fail is `TestAVoterWhoseLogHangsGivesItsVoteToASpare`.
