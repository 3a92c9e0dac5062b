# Bug 542: A restart overwrites each rank's own private tensor with the first rank's

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** Under FSDP2 with `ignored_params`, two ranks had trained a table to 0.25 and 0.5. After a restart both had 0.25.

**The cause.** Every tensor that is not sharded was taken to be the same on all ranks.

**The fix.** In a sharded model, the ranks compare hashes of their other trained parameters before each save or update, and refuse by name if those differ.

**The test** is `trains_a_head_of_its_own`.

**What it cost.** One more collective call. Such a model must shard the table.

**The attack** found the same loss with a table that was frozen at each save and fitted in `after_round`, and with one that `DistributedDataParallel` was told to ignore.
Now every ignored parameter is compared, if it trains or has changed at any rank. `trains_a_head_that_ddp_ignores` and the first test failed without that.
Ignored parameters that are frozen are hashed too. A second attack found that this made `save` hang if only one rank of DDP called it.
So a program's own `save` waits for the other ranks only if an ignored parameter trained when `SharedBase` was made. The others are compared at each exchange, and after `after_round`. Buffers are not compared, since each rank has running statistics of its own.
