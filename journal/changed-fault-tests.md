# Fault tests that were changed for 0.1.0

When a fault test fails, we mend the system. A test may be changed only if it is wrong, and then someone who did not
write the change checks that the new one is as strict. This is that check, for every change to a test, a checker or the
simulation's oracle since 3bbdef7. Changes that only follow a new name or signature were skimmed, and are not listed.

## The simulation's oracle (69d97ce)

Ten seeds failed at cae3117, and the oracle got five new excuses. We replayed all ten and read their events. Then we
planted a bug that each excuse might hide, and ran the same seeds with the oracle from before and after 69d97ce.

| excuse, and its seeds | was the old oracle wrong? | planted bug | seeds that caught it, before and after | verdict |
| --- | --- | --- | --- | --- |
| A clock is wrong if it has jumped by the time that the node recalls the round's opening (2004970) | Yes. Two nodes had wrong clocks, and the promise is about one. | one clock decides | 2 and 3 of 200 | Stricter than before, since a restart alone no longer excuses a node. |
| A join does not end the excuse for rot in a file that the same process has found sound (2007289, 2311394) | Yes. However late a node reads a file, it can rot just afterwards. | a restarted node acks an old piece without checking it | the same 4 of 300 | Narrowed: the file must be missing at the join. |
| A deletion is judged by what the node knew when it asked for it (2011028, 2001153) | Yes. A removal that is under way cannot be called back. | a sum that is known to be damaged supersedes earlier ones | the same 12 of 500 | Sound. The product had a like fault, which is below. |
| A drain need not wait for a piece on a node that has not been its replica since the receipt (2325600, 3118589) | Yes. Both receipts rested on two other nodes, of which one then lost its disk. To wait for every later receipt would never end under load. | a drain overlooks the last receipt that rests on its node | **none of 500, with either** | Sound, but untested. A new scenario catches the bug at its first seed. |
| A bank gets a new kit if the only node that it knows can lead it nowhere (2008798, 2215464, 2609341) | Yes. That node was paused, had no network, or had no ledger from which to learn of others. | a node that is cut off names no others | the same 1 of 300 | Too loose: it excused an outdated list of nodes under any handicap. Now only a lost ledger does. A new scenario catches the bug at its second seed. |

With the narrower excuses, 8,000 new seeds passed, and every planted bug was still caught.
All five bugs are now among the planted ones. A sixth, that an ack outlives a restart, changed nothing: the restart also
changes the key that signs acks. The guarantees claimed too much in two places, and now say that a drain saves what
*rested on* its node, and what a cut-off node can name.

## The other changes

| commit | change | verdict |
| --- | --- | --- |
| 5b381fe | After rot in a voter's ledger, a campaign destroys no second disk until the rot is found. | **Too loose.** Two damaged disks of three voters are beyond the promise, so there the test was wrong. But five must bear that, and now get no such wait. No campaign checks how soon rot is found; only a test of the scrub's pauses does. |
| 1720a21 | `delivered` allows `round_closed` for a published round whose key is replaced. | The check was wrong, since nodes must not name that key. The excuse is bounded by the record, and three bad records test the bounds. |
| bccde74 | `delivered` allows that answer from the round's close on. | The check was wrong: since 9a2532b nodes give it then, as this review found by reading. A round that later takes an upload still fails, and `deadline` still takes the answer as a sign of the close. |
| be7a94b | With `--liar`, a call that was lied to may fail. A forged round may close early, or refuse uploads. | Sound. A record without lies is judged as before, and no receipt, manifest or average that a bank accepts is excused. `SECURITY.md` already said that a node can close a round early, and the option's description now does. |
| f448ace | The check `keyless`. | It only adds. |
| 9a2532b, 88df4ac | The generated liars restart nodes, and there are two more checks. | Stricter. One planted hole may now be caught by either of two checks. |
| bec465f | Banks with a lag repeat their updates among the liars. | Stricter. They also give up an update in one more case, as the real loop now does. |
| ac83989, 336b7b2 | The liars name other rounds as open, and each claim is checked against the earlier ones. | Stricter. The simulated bank's one new caution is the real loop's too. |
| a643933 | A reader of a log that lacks an order gets `unavailable`. | As strict: the read must still fail, and name the reason. `client/lies_test.go` still tests the reader's own check. |
| c2e91f2 | The forger stops once its receipt is in the ledger. | The harness was wrong. It stops only at the very same bytes, so the forgery is always made. |
| 8b049b0 | A lasting pause skips a machine that is down. | The harness was wrong, and would panic. It strikes again each second. |
| 14f7693, 75cda96 | More scripts for the runbook. | Stricter: no entry is exempt. The older scripts are unchanged. |
| 210a763, 5557395, 724d5f7 | `round resume` needs `--first-round`, and the log has one more order. | They follow the product. A wrong number is now tested too. |
| b10a03b, cd7a12e | The tests of upgrades. | Stricter: more commands, and two builds that must differ. |

## The product's changes that came with them

| commit | verdict |
| --- | --- |
| e3043a7, 0725156: the ring, and a standby that takes over | Safe. They change only the order of nodes, so receipts, drains and the list of former replicas are as before. A replica looks up its role at every step. In 30,000 random clusters, each through three sets of failures, no fit replica left a shard, no working one lost its pieces, no unfit standby took over, and replacing always came to an end. |
| abc3a0a: delete only the sums before the agreed one | Right, but it looked for damage only before the first of several removals. It now looks before each. `TestDeletionOfEarlierSumsStopsWhenTheAgreedOneIsFoundDamaged` failed before that. |
| 78472c9: a node that cannot join names others | Safe. It still refuses the call, and a bank trusts a named node only by its certificate. |

## The last changes

Somebody else again checked what changed after that review, and looked a second time at the excuses for a lying node.

| commit | change | verdict |
| --- | --- | --- |
| be7a94b | The excuses in `lab/history/lies.go`. | Sound for what a bank accepts, and wide for what it refuses. We [put 138 wrong answers into a real record with a liar](fault-campaigns.md#is-a-record-really-held-to-each-promise), and none was excused. But any lie to a bank during its fetch excuses that fetch's failure, so 20 of 40 false failures passed. A fault that only makes a fetch fail must be found by the campaigns without a liar. |
| 336b7b2, 87ff005, 91935c5 | The liars name other rounds as open, and the oracle judges each claim as it is signed. | Stricter. The oracle no longer asks the product whether a claim may follow a round. A liar now leaves a bank alone after one such claim, but both planted holes are still found: the receipt that is kept back at seed 287, and the kept claim at seed 1,710. |
| afc7ff3, fea90c1 | A bank with a lag sometimes stays on its base. The planted hole "older base" is replaced. | Stricter, and the old hole is no hole any more. We planted it again and ran the 331 seeds of the first 20,000 that have a lag, kept state and that lie, and none broke a promise. The new one is found at seed 7. |
| 16efa1e | The liars' operator takes a whole backup, and not only a snapshot. | Stricter. A backup still asks a node for the snapshot, and its orders are now checked. The new planted hole is found at seed 567. It was [reverted](sixth-attack.md) after this check, and nobody else reviewed that. |
| fe8535f | A campaign renews the certificates before a new key, once half of their time is gone. | The harness was wrong, and [let them expire](fault-campaigns.md#what-it-found-this-time). A third person checked this change: it only makes renewals come in time, and `rotated` must still apply. |
| 9f96e56 | The liars' last reader stops once its time is up. | The harness was wrong. Seeds 4001027 and 4401915 fail at ac83989, and pass there with only this line changed. The calls that it leaves out had been cancelled before they began, and the limit on memory is as before. |
| 5bcdb9a | The simulated operator abandons a round at the node that gave it the status. | The harness was wrong. In seed 5305253 all eleven of its orders went to machines that were lost for good, and the status was right. The limit of three minutes is as before. |
| 98c3846 | Seeds with runs of pieces go in batches of 25, not 250. | The same seeds and checks. A batch still has 15 minutes, so a slow seed has ten times the room, but the oracle goes by simulated time. |
| e2c56ec | `TestOldMembershipDoesNotComeBack` waits until the drained node knows its successor. | The test was wrong to expect that reason in every case. The wait comes before the faults, has a limit, and every assertion stands. No test now reaches the rarer state, in which the node does not know yet. |
| 06ec83f, 301bee7 | 47 tests move to the long suite. | Each gains only the three lines that skip it, and `.ci/run` runs them all. But `make test` no longer runs `TestRandomFaults` or most of `lab/fault`, so it is not enough after a change to recovery. |

## Recovery and backups

The model that did [the operator's drills](operator-drills.md) compared these tests with those of 407626e7. Another [read its own changes](second-reading-of-the-data-path.md) to them.

| test | change | verdict |
| --- | --- | --- |
| `TestAFailedListingDoesNotEndTheNode` | It hides one folder, where every listing used to fail for good. | **Milder**, since the node's next start met a sound disk. That start now meets an I/O error too. We also had `strace` fail every `getdents64` of a real node for 100 s: it kept its process, and then voted again. The test is stricter in that the node must vote. |
| `TestTheLedgersCertificateIsRenewedThoughItsFileCannotBeWritten` | The node chooses the file. | As strict on Linux. The old test named the file itself, so a fix that chooses another could not pass. The folder still goes away, and the renewal must still be in the file. |
| `TestADiskFromATrialDoesNotBringTheTrialsOrders` | Two more cases, and it fails once the stray node is ready. | Stricter. |
| `TestRestore` in `lab/guides` | It follows the new procedure. | **Looser in two ways**, both undone. Banks started only after the resume, so none called while the cluster had the old key. And a renewal that was not published again was only a warning. |
| `TestNewHolderKeys` | It no longer waits for `/readyz` of the holder that has lost its disk. | The test was wrong. That holder is ready only until it has refused two banks' shares, and a test that missed that moment waited in vain. It must now say that it needs a new key. As before, it must be ready under that key, and stand in for another. |
| `TestLostMachineInAPowerCut` | It uses `recover`. | As strict: the ledger must wait, and the command must ask for a flag. |
| `migration_test.go` | "unlimited" and "history" start from the data folders. | **Looser**, since their recorded backups were no longer converted and restored. Each now goes both ways. |
| `inTraining` in `client` | The first base is sealed. | As strict. Swapped weights must still fail on their digest. |
| `differences.txtar` | It expects "an operator has no key". | Right, and it now looks for the weights on the nodes. But **no test was left** for "pins no initial_digest", which `slips.txtar` now has. |
| `slips.txtar` | The refused `s3://` is now `export`'s. | As strict. `backup` must still refuse other addresses. |
| `TestNodeThatWasRevokedWhileStoppedExits` | It runs the node itself. | Stricter: the same words, and status 3. |
| `lab/fault/runbook_test.go` | Four more procedures. | It only adds. RoundOverdue shares a script that does not cause that alert. |
