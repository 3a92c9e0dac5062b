# An independent attack on what a new shape does to a bank's program

The earlier attacks asked whether a signed order or result can be forged. This one also asked what a *valid* order makes the Python package do.
One operator can give a model a new shape, and the banks' consent covers only its limits and which tensors they share.

## What one party could do

Every sum was a true one, and no upload was opened. But one operator, with honest nodes, could change the model that banks train from, have one bank's update
worked out by the others, and make a statistic wrong. We carried each of these out on a real local cluster.

### It takes the banks back to their initial weights

A bank matches the layout's names with its own loosely, so that `module.weight` stands for `weight`, and a tied weight for its twin. But it carried the last
average over to a new shape by the exact name. A tensor that was only renamed therefore counted as new, and started from the program's initial values, with a warning in the log.
The pinned digest did not help, since those are the very weights that it pins.

To repeat it, have five sites train a logistic regression on all their rows for two rounds. Reshape `weight` to `module.weight`, suspend one bank, and abandon the open round.
Five times the first average, less four times the next, was the suspended bank's update to within 3e-5, where its step was 0.97. Key holders made no difference.
That ran with the class that Flower's mod and FLARE's filter share, which takes up a new shape by itself, and with `SharedBase` in a program that was started again.
We started neither framework. Training that draws fresh random batches, or has a private head, would show less.

Our first mend missed a second way. An operator can rename only FedAdam's state. The step then passes over that tensor, and a site starts every task from its initial weights.

**The mend**, which we made, is to refuse a new shape in which a tensor is an old one under another of its names, and a layout whose room for FedAdam has other names than the bank expects.
To carry renamed tensors over would spare an honest operator a refusal, but it would have to be right for twins, for both names at once, and for FedAdam's state.

### It has the banks add different units

`Statistics.moments` and `averages`, and so the metrics of Flower and FLARE, scaled their numbers to the model's bound. A summed model's bound needs no consent, and a program keeps
the one that it started with. The hash of the question did not cover it.

To repeat it, sign the same shape with a bound of 2^24, start four banks' programs, sign it with 2^39, and start the fifth. The four got an average loss of 6,226 for a true 0.41,
and a mean of 3,276,358 for a true 299.8, with no error. Divided by 2^15 and multiplied by five, those are the fifth bank's own numbers to within 0.1%. The operator needs programs
that start at different times. By reading, an honest `model reshape` for a larger roster could also give wrong answers.

| mend | verdict |
| --- | --- |
| put the bound in the question's hash | The answer is no longer wrong, but the round publishes first, and still shows one bank. |
| read the bound again before each question | An operator can change it between two banks' readings, until the round opens. |
| have the client refuse a submission that assumed another bound | It is sound, but changes the command. |
| **a fixed unit, with each number in two cells that every plan takes** | Chosen, although [statistics](statistics.md) had turned digits down. It also ends the loss of precision in a large federation. The price is that banks learn the carry from the low cells, a number below that of the banks. If all the values are tiny, that is how many are negative. |

### Smaller things, which are not mended

- **A summed model's bound is a probe.** An operator can sign any bound of 2^24 or more, and a bank with a larger number then drops out, which the operator sees. With a bound of
  123,456,789, a bank that had that number got its receipt, and one with 1 more was refused. The planner's least bound was meant for this, but a total in cents soon passes it.
  The mend is to have banks consent to a smaller bound.
- **`publish` prints only the first model's round**, by reading. So when a node has an added model's new key dated ahead, nothing shows it but that model's log. The mend is to print each model's.
- **`revoke --bank` takes one node's `bad_request` for an added model** to mean that the bank is not on that roster, if the other nodes do not answer just then. That is by reading too.
  The status then warns of it. The mend is to take that refusal only from two nodes.
- **`Scoring` takes its round from one node**, which can name an old one. The scores of an earlier model are then filed under this round, by reading. They are a true sum.

[SECURITY.md](../SECURITY.md#what-a-new-shape-can-do) says which of all these are still open.

## What held

By test:

- **A shape that drops a tensor** stops a site that has trained, since its checkpoint lacks that tensor.

By reading only:

- **One reading of an order (`a755cdf`).** Banks, commands and nodes now get the same instruction from any text, and a chain is refused at an order that cannot be read.
- **The models' names and a backup's end (`c702780`).** The names come from the signed orders. A node that names a round far ahead can only make `backup` fail.
- **A repeated commit (`3b040d5`).** The new path only changes which refusal a bank gets, and writes nothing.
- **An averaged plan that an operator signs.** Its error is worked out again from its own fields, and its profile, bound and norm limit are the bank's.
- **Two nodes are two names.** The handshake compares the name exactly, so a node cannot be its own second under another spelling.
- **A holder's pledge** is for a round and a model, whatever the key, so a new key or shape gets no second set unmasked. Weights that wrap around meet no largest portion.
- **A bank's privacy budget** takes nothing from a node or an operator.

We did not judge the lattice arguments, or look at the ledger's recovery or at joining.
