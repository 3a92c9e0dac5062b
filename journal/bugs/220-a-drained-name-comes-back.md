# Bug 220: A restore brings back a name that was drained after the backup

Status: fixed from the moment that a bank which knows of the drain calls the cluster. A round before that is [a limit](../limits.md#e-a-restore-knows-only-what-it-is-given).

## How it showed

An independent tester of the operator's tools took a backup, drained `node-1`, lost the cluster, and restored it with the backup's cluster file, which names that node.
No command objected, and rounds published. Banks that had heard of the drain got `verification_failed` for each round that needed the signature of `node-1`, 9 of 10 in one run.
Other banks fetched those rounds. No sum was wrong.

## The cause

A bank keeps a revocation across a restore, on purpose: an old backup must not bring a stolen node back. `sealedsumd restore` refuses only the names that the backup knows as revoked.
The operator's kit remembered the drain, but `round resume` did not look.

## The fix

`round resume` refuses while the cluster lists a node whose name the operator's kit knows as revoked, and the cluster does not. No round has opened by then.
The operator revokes the name again and resumes, or restores onto other names. The guide now says to use no such name, and to repeat drains as revocations.

## What is left

A kit learns of a revocation only when it calls the cluster. An operator whose kit has not done so since the drain is not stopped. Nor is one who adds a node under that name after the resume,
or who uses a node's old kit whose serial number alone was revoked. A restore now [repeats the revocations that the kit or the authority knows of](234-a-restore-lets-an-expelled-bank-back-in.md).

In the first case neither the backup, the authority nor that kit has any trace of the order, so no command can know. Only banks do, and they must not give way.

## The tests

The script `a-name-that-was-drained-after-the-backup` in `TestResume` fails without the fix. It does what the refusal says, and a bank that heard of the drain then fetches three rounds.
The tester's case now stops at the refusal. The script `a-drained-name-that-only-a-bank-knows-of` is expected to fail with that bank's refusal. It also checks that the authority does not deal a name that it has struck off.

## What it cost

One more call in `round resume`. A cluster that goes on with that name revoked has one node fewer until it is replaced. No format has changed.

## The attack

An independent check ran the tester's case again, and the same with an added model. There `resume` is refused for either model. After the revocation both go on, and the node can be replaced. It found two faults, and mended them.

- **The script in `TestResume` failed three times in six**, and that of the open part had the same mistake. They killed the drained node, which may have exited by itself. [They now stop it](../checked-tests/a-drained-node-exits.md).
- **With two drained names among three, the refusal said to revoke them**, one after the other. That left a cluster that could take no order, and commands that said to try again. A second restore worked.
  If several such names would leave fewer than two nodes, the refusal now lists them, and says only to restore again. The script `too-many-names-that-were-drained` fails without that. It refuses nothing that passed before.

A second independent check followed the refusal's advice with two drained names among four. In two runs of two the ledger then stopped answering: once after the resume, and once during the second revocation. In the latter, that revocation came 0.2 s after the first, and took one of the two voters that were left. Four nodes have three voters, and a revoked node exits at once.
So the refusal now says to restore again whenever there are several such names. The script `two-drained-names-among-four` fails without that. Only the advice has changed.
By reading, an operator who has already revoked all but one of them is still told to revoke the last.

A third independent check read that change (dc1ac47a), and found no fault in it. It refuses the same resumes as before, and all four scripts of `TestResume` passed. The new advice is on the safe side: with five nodes, two revocations back to back did not stop the ledger in one trial.
With four they did, in three trials of three and with no restore, so [the cause is in `revoke` itself](../testers-leads.md#two-revocations-back-to-back).

## Why the restore and the bank are both right

The backup, the authority and the operator's kit are the same as in a run with no drain, so the restore must go ahead. And the bank sees the same as when `node-1` was stolen and a restore brought it back, so it must refuse.
A newer certificate does not tell the two apart, since an authority that has not heard of a theft renews the stolen one too.

## Banks show the order

A bank now keeps the signed order that revokes a node's name. When a round lists that node as working, the bank shows the order to two nodes before it goes on, so before any commit of its own.
A node checks it, and puts it into the ledger's head. From then on rounds publish without that node's voucher, and the status says to revoke it again.

| what the order could do | verdict |
| --- | --- |
| Revoke the node | An order that was signed and never filed could then remove a node for good, from outside the chain |
| Stop the rounds until an operator revokes it | One bank would stop all the others, although two sound replicas can sign |
| **Only keep its voucher from counting** | Chosen. Misuse costs at most the wait for another replica, and only in a cluster that was restored since the order |

The tests are the script `a-bank-shows-a-drain-that-the-restore-lost`, and `TestOnlyAnOperatorsOrderFromBeforeARestoreTakesANodesVoucherAway`.

A round that has published before any such bank has called stays refused by those banks. Its manifest is final, and nothing in the cluster knew better. The script that is expected to fail has just that case.
A bank that learnt of the drain with an older program has no signed order to show. Nor is a certificate's revocation by its serial number shown.
