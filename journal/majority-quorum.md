# A quorum is more than half of the banks

## The problem

In an independent check, all five machines of a cluster were put back from snapshots that were older than a published round. With a quorum of two banks of four, the other two published that round again.
With a quorum of three the rounds stopped, since any two quorums share a bank, and that bank shows the nodes what they have lost. No node can tell such a run from one without the lost writes ([bug 7](bugs/07-evidence-of-a-loss.md)), so only the banks can help.

## The options

| option | verdict |
| --- | --- |
| Nodes refuse such a quorum | Stored federations have one, and their chains of orders must still be read. A federation that samples a few of thousands of banks needs one |
| Every command refuses it without a flag | `dev up --quorum N`, `settings --quorum N` and `deal --make-keys` are in scripts that give any number |
| **The commands refuse it outside a trial** | Chosen |

`deal` refuses it at the founding, and `settings` when it lowers the quorum, unless they get `--allow-minority-quorum`. In a trial they only warn. For `deal` that is a federation in which the dealer makes every bank's private keys.
For `settings` it is an operator's kit that lies beside the authority's folder, as for `round resume`. `dev up` takes any quorum, so the check's script still shows the second publication there.

## What it leaves

It costs a federation that has no flag the rounds in which half of its banks are away. `terms propose`, `model add` and `bank enrol` make the same check. They refuse only the step that goes from a majority to half or fewer, or that lowers the quorum, so a federation that samples its banks gives the flag once.
Banks must keep their state folders, and a receipt of a round that had not published can still be lost. `a-quorum-is-a-majority.txtar` tests the refusals.
