# Let banks say what they moved, where a fetch used to guess

**Problem.** A fetch of differences took four things for noise: a small step of a row, one of a zero, a step below zero in a tensor named like a variance, and a small gap in a tied pair.
Each guess was within the tolerance, but a wrong one was made again in every round (bugs [325](bugs/325-small-moves-are-dropped.md), [326](bugs/326-a-tensor-named-like-a-variance.md) and [300](bugs/300-ties-in-a-model-of-differences.md)).
A sum cannot tell a small move from noise. Only the banks can.

These options were reasoned through, and only the last was built.

| option | what goes wrong |
| --- | --- |
| The base keeps what was dropped, until it passes the noise | Noise adds up too, so rows that nobody moved would change in the end. |
| Each bank adds its dropped move to its next | Moves that cancel gather at each bank, and enter the step when one bank is away. A cap that keeps the tolerance is too low for a light bank's rare row. It also takes another copy of the model on disk. |
| A bank sends small moves seldom, and larger | The same cap, and it adds noise to moves that would have counted. |
| A flag for each value | It doubles the update. |
| **A flag for each row and each guessed tensor, and a few that zeros have in turn** | A zero may wait. |

A zero needs its flag only once, since no value that has moved lands on zero again. The turn goes by place and round, and not by the base's zeros: a bank with another base would otherwise flag its neighbours' pruned weights.
Zeros get 32 flags in each ciphertext, and any slots that the last one would leave empty.

**One slot each.** A raised flag reads as down about once in 10,000 times for four banks at 16 bits, and at most once in eight. The old guess then applies for that one round, within the tolerance.
That was a wrong guess for disputes, since a missed one changed frozen tensors. They have eight.

**Old rounds must give the bits that they gave**, since a bank that catches up works them out again. So the flags are part of the plan, and a plan without them has no flag raised. That needs no second path in the code.

**Cost.** Every ciphertext has as many flags as the fullest needs. A vector's rows have 64 values, so most models pay 96 slots of 4,096. Rows of 8, as in LoRA, take a ninth of the slots, and rows of 2 a third.
