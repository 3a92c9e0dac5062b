# A bank that was away, and what a bank believes of a node's answer

## The problem

An independent check played 3,000 rounds, and then let a bank fetch that had seen only the first. It took 137 s, and the status named
the bank as a flooder. The bank followed the chain with a call for each manifest, and so met the limit of 20 calls a second. Its state
folder also grew by two files a round, to 25 MB.

The same check made a bank panic with one null order, hang with an empty list of nodes, and hold a gigabyte of unsigned orders.

## Catching up

| option | cost for 3,000 rounds | verdict |
| --- | --- | --- |
| a call for a page of manifests | the nodes read and parse 3,000 archived manifests: 90 MB with 300 banks and 2 GB with 10,000, by their sizes | not built: any bank could order that work again and again |
| stop following the chain after some distance | nothing | not built: two histories could then be hidden from a bank by keeping it away |
| shortcuts in each manifest, as in a skip list | at most 13 calls, and at most 12 links of 40 bytes in a manifest | chosen |

The shortcuts of a round follow from the previous manifest alone. So every bank that fetches two rounds in a row checks them, and keeps proof
if they are false, and the bank that was away can rely on them. They need no new call and no new file, and the code that fetched sixteen
manifests at once on the chance of needing them is gone.

After 3,000 rounds the same fetch now takes 0.1 s, and the state folder has 2.2 MB.

A bank now keeps its last 256 receipts and hashes. It loses no check on results by that, because the chain leads from any hash that it keeps to every older one.

## Bounding answers

Each answer now has a limit on its size and on its time. Orders and notices are checked one by one before the next page is asked for,
and a manifest's list of banks is parsed only after its vouchers have passed. Looking for the same cause found four more: a node could
send pulses or a trickle of bytes for ever, invent new nodes in every answer, send 64 MB for any shard, and answer "not yet" at once so that the bank spun.

## The tests fail on the old code

These tests were first only seen to pass with their mends, so we later ran them on 69fb31e. The first two were copied from the commits that added them
(6d75a10 and e858b10). The others are the check's own, which the present tests replace.

| test | what it did on 69fb31e |
| --- | --- |
| `TestABankThatWasAwayIsNotThrottledAndNoStateGrowsForEver` | a node named the bank as a flooder, and another bank kept all 330 receipts and results |
| `TestOneNodeCannotCrashOrFloodABankWithOrders` | the bank panicked at the null order, which ended the test |
| the check's endless orders, in two tests | the bank held 737 MB and 1,001 MB, and asked for more |
| the check's `TestAnUploadEndsWhateverTheListOfNodes` | the upload was still blocked 3 s after its context had ended |
| the check's soak, on three nodes | the fetch took 12 s after 500 rounds, 37 s after 1,000 and 100 s after 2,250, where we stopped. The present code took at most 0.1 s all the way to 3,000 |

## Why earlier reviews missed these

The earlier reviews missed these because they asked what a lying node could make a bank *accept*. None asked what it could make a bank *spend*,
and no test ran long enough for a bank to be 256 rounds behind.
