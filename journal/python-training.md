# One source of initial weights, and FedAdam without a server

Both need something that plain federated learning gets from a server that sees the model. Neither may change the nodes.

## Initial weights

**Problem.** Each bank made its own initial base, and nothing checked that they agreed. One test run had already been off by 0.16
for that reason ([python-package.md](python-package.md)). A pretrained model also has to reach the other banks somehow, and not in the clear.

| option | verdict |
| --- | --- |
| a special kind of round, with a quorum of one | a way to publish one bank's upload is what the quorum is there to prevent |
| the source sends with a huge weight, and the others zeros with weight 1 | shrinks the model by the others' share, and needs a cap that the source may not have |
| the same, and readers scale the first round up again | every reader, for ever, must know that this round is special |
| **that, and a second round in which each bank sends back what it received** | chosen |

After the second round the latest aggregate is an ordinary base, and every bank has decrypted the same bytes. That round is also the check: each
bank compares the average with its own copy. Scaling up multiplies the noise by the total weight over the source's. The source knows that error,
since it has the true weights, and cancels it in its second upload. A test with eight banks of equal weight ends within the bound of one round.

The check is of an average, so it finds a bank with other weights only if their effect exceeds the scaled-up error bound. It is there for
mistakes, and does not stop a bank that lies.

Two traps shaped the code. A quorum of the other banks could close a round without the source, and publish zeros; so they wait until the round
has a receipt. And a federation whose only round so far was ordinary training must not be scaled up; so only a bank that noted, before
the first round, that it was starting takes part in the second.

## FedAdam

**Problem.** Adam's step needs the average in the clear, so each bank must take it, and all must hold the same state.

| option | bytes | verdict |
| --- | --- | --- |
| each bank keeps the state, and replays the rounds that it missed | 1× | a new bank, or one that is away for more than the 12 retained rounds, can never join |
| each bank applies the step to its own change, with last round's second moment | 1× | it is not FedAdam, and its first steps are huge |
| **the starting point and both moments travel with every update** | 4× | chosen; any one aggregate gives the next base |

Only the third was built. The second moment travels as its square root: a change of 1e-3 has a square of 1e-6, which the noise would drown.
A test follows the paper's formulas in float64 for seven rounds, with two banks taking turns and two rounds retained, and agrees within 1e-3.
