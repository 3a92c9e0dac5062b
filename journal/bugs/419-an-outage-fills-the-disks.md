# Bug 419: A site that is away fills the disks for good

Status: partly fixed.

An independent tester of storage found it (storage 1).

A lost site's results moved to the others, and took the room of the open round. Each full node was marked down, which moved its results onto the next. Only a publication frees room, so the rounds never came back.

A moved result now leaves room for the open round's sums and eight banks' pieces. Retired rounds stay on a node that is only full. `plan` allows for a lost site's placement, and for the file's retention.

The tester's script passed once with a further change, in which a former replica deletes a result once three others say that they hold it. That is not in the product: the simulation's check of deletions refused the change that had it, and there was no time to settle which is right. [The patch](../deleting-moved-results.patch) has it. The script has not been run without it.

The test is `TestARetiredRoundStaysOnANodeThatIsOnlyFull`. The cost is that on tight disks an old result may stay on two of them. The first node of a returning site still gets twice its share.
