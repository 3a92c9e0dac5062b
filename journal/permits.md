# Rounds are given up only by a plan that the authority permits

## The problem

`sealedsum restore` had a plan that the authority permits. `sealedsumd restore`, `recover --first-round` and `sealedsumd override --first-round` gave up rounds without one.
So a revoked operator could lead two nodes that had missed its revocation into a ledger of their own ([581](bugs/581-a-revoked-operators-orders.md)), and the authority could not stop a second operator from bringing back rounds that the first had given up ([225](bugs/225-a-newer-backup-after-a-resume.md)).

## The change

`sealedsumd restore` is deleted. A recovery uses the restore's own plan and warrant, with a first round in place of the backup and the founders. `daemon.noteOverride` checks the warrant, and both `recover` and `override` go through it.
A recovery that loses nothing needs no permit, so a dead machine after a power cut still does not wait for the authority.

| question | choice |
| --- | --- |
| Can the permit also be the confirmation, so that the authority is asked once? | No. The confirmation names the ledger's random id, so that only one ledger goes on with a first round. An id from the permit would be shared by every ledger that was made with it. A restore prevents that with a random text on each empty disk, and a recovery has nothing of the kind that an old disk would not bring back |
| Does the permit name the nodes that are gone? | No. An operator often learns of one more during the recovery, and would have to ask again |
| How long does it last? | Seven days, so that an operator cannot keep one until after its revocation. A node also refuses a caller whom the permit lists as struck off |
| And in a trial? | If the operator's kit lies beside the authority's folder, `recover` makes the permit itself, as `round resume` does the confirmation. So scripts for `dev up` clusters go on working |

## What it costs

A recovery that gives up rounds now asks the offline authority twice, and its ledger stays down until the first answer. Before, published rounds could be read again at once, though no round opened.

About forty tests restored with `sealedsumd restore`, because they need a first round of their own choice, or the state before the resume. They now use `dev restore`, which leaves in each stopped node's folder what an operator's call would.
The node's next start then runs the one restore that is left. That command checks no warrant, since it works only on a folder that has every node's kit and disk.

Of the outside scripts, only one runs `sealedsumd restore`, and with the programs of commit 3bbdef7. Two run `recover --first-round`, on trial clusters. None had to change.

## What it leaves

The authority must have struck the operator off. A compromised node can take the check out of its own program, which is [bug 1](bugs/01-revoked-node-replaces-the-ledger.md). A liar can still have [more rounds declared lost](staged-restores.md) in a recovery than were.
