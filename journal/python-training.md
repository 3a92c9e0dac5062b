# One source of initial weights, FedAdam without a server, and real data

The first two need something that plain federated learning gets from a server that sees the model. Neither may change the nodes.

## Initial weights

*These two rounds have since been deleted, because one node could use them to expose a bank. See [beliefs](beliefs.md).*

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

## Small steps

The package could have made training more precise by sending each round's change under a small bound. It still sends the base, so that
catching up is one download: with unbiased output and a default tolerance of 1e-5, there is nothing left to gain. In a test, three banks
take 30 steps of Adam at a rate of 1e-4, one in each round, and the held-out loss starts at 0.706850:

| averaging | plaintext | compact | standard |
| --- | --- | --- | --- |
| at 6ec6afc | 0.649933 | 0.688098 | 0.704806 |
| now | 0.649933 | 0.649932 | 0.649932 |

The earlier entry concluded from the fraud example that the coarse grid did no harm. That example's rate was twenty times as large.

## Real data

*The example has since been given [another split of this data](personalization.md), and other figures.*

The default example is now the Give Me Some Credit set, at ten banks, for 30 rounds and two seeds. It took 95 s on two cores of a busy
machine, in one run. The model and its settings were left as they were for the synthetic data, and nothing was tuned. Two results are less
flattering than the synthetic ones, and [the example](../examples/fraud/README.md) reports both: one shared model beats private heads, 0.376 to
0.363, and most of the gap to training alone (0.265) is overfitting, since that reaches 0.343 in its best round.

## A new shape must not share the head

In Flower and FLARE the federation's layout said which tensors were shared. That was safe while the layout came with the kit. Now one operator
can change it, and could name a bank's head. Refusing tensors that are in the checkpoint would not protect a bank that has none yet. So a bank
shares only the names in its kit, unless its own program lists others with `shared=`.
