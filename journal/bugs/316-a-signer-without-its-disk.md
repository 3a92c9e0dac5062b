# Bug 316: A sum's signer that has lost its disk still counts as a copy

Status: fixed.

A reader of the design suspected it, and an independent tester showed it ("leads 20"). A replica signed a sum and came back with an empty disk. `sealedsum_on_two_disks_seconds` then read 0 at every node, while only two disks had the updates.

Signatures of partial sums outlive a restart, as they must, and were counted as copies. Each node now works out the metric from its own disk, by the same test that it uses for a waiting bank. A report of partial sums also names its node's incarnation. Pieces are deleted only on three reports of the present ones, and a node that has restarted signs again once it has read the sum. Older reports have no incarnation, and stay valid as signatures.

`TestASignerThatHasLostItsDiskShowsInTheHealth` and `TestPiecesStayUntilASignerThatHasLostItsDiskHasTheSumAgain` show it. The fix costs one more report after a restart.
