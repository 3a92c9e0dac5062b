# Bug 127: A node misses its renewal for good

Status: mended.

## How it showed

An independent check of [bug 101](101-read-only-kit-loses-its-renewal.md) found three ways in which a node stayed out of the cluster, though its renewal had been published. Promise 10 says that such faults cost only time.

- The node was cut off from before the renewal until its certificate had expired. On real processes it was still not ready 100 s after its link was back.
- Its file `edition` was too high. That can come from rot, or from an authority whose clock was once fast, in a cluster that has been restored since. The second would strike every node at once.
- Its kit was read-only, and the renewed certificate in its data folder had rotted, but still showed its dates. The node refused the letter as one that it had.

## The cause

A node asked the others for its renewal only as it started. It read its letter only if the announced edition was above its own. And whether a letter was newer was judged by a file that nobody had verified.

## The fix

A running node whose certificate has expired asks the others every minute, in the way of bug 101. In the last three weeks of its certificate it reads its letter every minute, whatever the edition, as banks do before their calls.
A letter is compared with the certificate that is in use.

## The tests

`TestARunningNodeWhoseCertificateHasExpiredAsksForItsRenewal`, `TestANodeWhoseEditionIsTooHighStillGetsItsRenewal` and `TestANodeTakesARenewalAgainIfItsCopyHasRotted`. None passes without the fix.
In the case on real processes, the node now comes back by itself.

## The cost

Each node reads one record of the ledger every minute, in those three weeks. As before, the others can give a renewal only while their ledger works.

## The attack

An independent check read the fix, and found no way to keep a node out. Each read of the letter has a time limit, so a node that is cut off still gets to ask the others once it has expired.
An old letter that a liar puts in the ledger is refused unless its certificate both begins and ends later than the one in use. Nothing was run beyond the tests above.
