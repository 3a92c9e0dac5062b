# Bug 320: a keeper deletes a repairable snapshot for a useless older one

Status: fixed.

An independent tester of leads that came from reading found it (leads 6). Two keepers had rot in different chunks. While one was marked down, the other took a third node's snapshot, whose rounds had expired.

**Cause.** A node that was marked down counted as having answered, and nothing asked whether the older snapshot was of use.

**Fix.** A keeper steps back only if every node that is not revoked has answered, and the older snapshot leads to the model.

**Test.** `TestADamagedSnapshotIsKeptWhileANodeThatCouldMendItIsAway`. **Cost.** While a node is away, such a keeper stays damaged until a bank next fetches.
