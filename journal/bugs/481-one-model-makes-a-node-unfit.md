# Bug 481: A node with no room for one model keeps its shards, or becomes unfit for all

Status: fixed.

An independent tester of the core found both halves (core1 2, which is K90, and core1 3).

## How it showed

Two nodes of five were at a model's quota, and its rounds stopped though three had room. And a node whose disk was too small for one model copied that model's sums until it was full, and was marked down for every model.

## The cause

A refusal for the quota marked nothing, so no shard moved. Only pieces were held to the quota, and not the copies of sums and results.

## The fix

- A node that has been at a model's quota for 10 s, and stored no piece meanwhile, is marked as cramped in that round. To mark it at once would move shards between disks that are all equally tight, just before a checkpoint frees them.
- With several models, a node stores the first file of a round only if all of that round's sums fit in the quota. A refusal marks it as cramped, and is no failure of the disk.
  A round that has files there, or could not publish without the node, takes whatever room there is.
- A cramped node counts as down for its round when no spare can take its shards: receipts and the publication do not wait for its copy, and the others delete their pieces once the round has published. It takes the mark back when it has room.
- The status names such nodes.

## The tests

`TestANodeGivesUpItsShardsIfItStaysAtAModelsQuota`, `TestOneModelsSumsDoNotFillADiskThatHasNoRoomForItsRound` and `TestANodeWithNoRoomForOneModelHoldsUpNeitherThatNorTheOthers`.

## The cost

The mark is made anew in each round, so a node at its quota can hold each round's first banks up for 10 s. Where only two nodes have room for a model, its updates and results are on two disks, as the status says.
