# Bug 198: Nodes take another federation's ledger for their own, and expire its rounds

Status: mended.

## How it showed

An independent tester of the core found it on real processes. A second federation named the same existing etcd, or its kits were started on the first one's data folders. Its nodes became ready, and applied their own
`retain_rounds` of 2. Three of the first federation's five rounds expired within 8 s, though it retained 24. `sealedsumd init` on such a folder even advised to "just run the node".

## The cause

Nothing in the ledger or in a data folder named the federation.

## The fix

- A data folder has an empty folder whose name has the hash of the federation's genesis. `init`, `restore`, `override` and the node refuse a folder that has another's, before they change anything.
- An existing etcd has that hash in the key `sealedsum/v1/federation`. The first node to reach it writes the key, and no node reads or writes anything else before it has compared it. A node of another federation exits, and says why.

A folder or an etcd that has no mark yet is marked by the first node that uses it.

## The test

`other-federation.txtar` in `cmd/sealedsum/testdata`, which failed before. In the tester's cases with a running federation and with the wrong kits, all five rounds are now fetched.

## What it cost

A node with an existing etcd reads one more key as it starts. Whoever can write to that etcd can forge the key, and nodes that start then exit until an operator deletes it. Such a writer could stop the service before, too.
The versions of the formats stay, since older programs pass over both marks.

## The attack

Not yet made.
