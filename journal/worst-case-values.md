# A bound that held only for values chosen blindly

**Problem.** An independent check of 6ec6afc had one of four equal banks send legal values, all +8 or -8, through the
official client in the `standard` profile. Half of the averaged values came back wrong by 2.26, and nothing reported it.

**Cause.** To save three bits on each coefficient of the download, every bank flipped the signs of its slots by a secret
pattern, and the planner assumed that a coefficient is then at most 0.15 of the bound
([download-size.md](download-size.md)). That is true of values chosen without knowing the pattern. But the pattern was
secret only from the nodes. Every bank derives it, so a bank can send values that follow it, and pile them all into one
coefficient, which then wraps around. The tests missed it because their extreme updates were constant or random, and
never depended on the key.

**Options**, for 5 million parameters at a bound of 8 and a tolerance of 1e-3:

| | download | largest total weight | verdict |
| --- | --- | --- | --- |
| keep the signs, and have the client refuse an update with a large coefficient | 30.0 MB | 4.5e11 | a legal update could be refused for a reason that no user could act on |
| **size for the worst case, and delete the signs** | 33.8 MB | 4.8e10 | chosen |

A coefficient is an average of the slots, each turned by some angle, and a slot holds two values. So no coefficient exceeds
√2 times the bound, and one of them can reach that. The download grows by 13%, which is 1.6% of a bank's traffic in this profile.

`TestNoLegalUpdateOverflows` does not know how the values are encoded. It asks the decryptor which values feed one
coefficient, and sends the bound with those signs. It fails on 6ec6afc.

**Other terms that a bank can steer.** We went through every term of both bounds, and asked whether a bank's choice of
values could break its assumption.

- What encoding rounds off in `standard` was counted as random, but it follows from the values. It is now counted at its
  worst, which adds 2e-7.
- A plan that was edited by hand could declare an error larger than the room that is left above the bound for noise, so that
  values at the bound would wrap. Reading a key file now refuses that.
- The other random terms come from fresh noise and fresh masks, which the client draws after the values are fixed. They stay
  probabilities, 2^-40 a round in all, and [the guarantees](../docs/guarantees.md) now say so.
