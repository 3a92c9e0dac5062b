# A restore that rests on nobody's memory

A restore asked the operator for three things that no program checked: that the old cluster is gone, that the first round is new, and that every later revocation is repeated.
A slip in each was shown on real processes ([104](bugs/104-two-overrides-at-once.md), [234](bugs/234-a-restore-lets-an-expelled-bank-back-in.md), [235](bugs/235-a-resume-beside-a-running-cluster.md)). The mends add no command, and one flag.

## One ledger for each first round

| option | verdict |
| --- | --- |
| the operator's kit refuses a second resume with one number | kept, but another operator's kit knows nothing of the first |
| the confirmation names a hash of the backup and the nodes | two restores of one backup onto the same machines have the same hash |
| **the confirmation names a random id in the head, and the authority notes what it has confirmed** | chosen |

The id alone would not do, since the authority would confirm the second id as readily as the first. Its note makes a mistyped id costly: the right one would then be refused. So an id is a multiple of 97, which catches any wrong digit or swapped pair.
Only the first model's head has the id, because different founders may create the heads of different models. For an added model, only the command checks it.

The operator's kit also notes the newest round that it has seen, at the end of each command. That is by the word of two nodes, or one liar could have every first round refused. It costs an operator's command two more calls.

## Whoever was put out stays out

The kit notes the revocations from the signed orders, and the confirmation lists whom the authority has struck off. `resume` gives those orders again. To refuse and have the operator type them would have made a restore longer.

- The list is signed, and nodes enforce it. Otherwise an operator who was struck off could leave itself out. An order to resume may therefore be as long as one with a shape, which is room for about 4,000 names.
- `publish` repeats the kit's part first. It comes before the resume, and would otherwise deliver a new key to the expelled bank.
- The kit keeps its notes for each founding apart, or a bank that a trial had revoked would be expelled for good by the true cluster's restore.
- **A wrong guess:** the first form revoked every serial number on the authority's list. But dealing a node again puts its former certificate there. A rehearsal then revoked the true cluster's nodes, took them for gone, and resumed.
  Two other scripts failed because banks refused older rounds. Now a replaced certificate counts only if it was a bank's.

A revocation that neither the authority nor the resuming kit has seen is still lost, and until the resume an expelled party can call the restored cluster. It can fetch only what the backup has, but an expelled operator can give orders.

## One cluster at a time

The restored head keeps the backup's addresses until the resume, the kit notes those that it has seen, and `deal --refound` keeps those that it replaces. `resume` calls them all.
A node with no quorum can show no ledger, so any answer from an address that is not the new cluster's counts. A revoked node does not, or a thief could hold up a restore for ever.

The true cluster cannot ignore what a bank shows it from a rehearsal: it looks exactly like a true restore, beside which it must stop. So the rehearsal is stopped earlier, at the resume or when a bank's kit is pointed there.
If no program can reach both clusters, nothing can notice. [A rehearsal under a throwaway identity](one-operator.md#rehearsal) came later.
