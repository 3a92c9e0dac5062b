# Bug 632: unfinished uploads fill every disk, and the round stops for good

Status: open. No fix has been tried yet.

An independent tester of small disks found it at 52238234. It breaks §F3 and §Q12. No receipt is lost, and no sum is wrong.

**The steps.** All nodes are killed early in a round, on disks of a third of the plan, which hold twice what the round needs. The waiting banks then all upload at once, and every disk fills before most have finished. The round never gets its quorum.

**The cause.** An upload is let in if it alone fits in the room that is free now. Nothing is set aside for those that have begun, and their pieces stay until the round retires.

**The fix to try.** Make disk room something that banks queue for, and count each upload at its whole size.

**The test** that is expected to fail is `TestUploadsThatAreLetInTogetherCanAllFinish`.
