# Refuse the average of unrelated initial models

**Problem.** Banks that each made their own random model were averaged, with at most a warning, and only in `SharedBase`. The pinned digest prevents that, but it is off unless somebody sets it.

| option | verdict |
| --- | --- |
| pin the digest of the file that the kits were dealt for | exact, but that file often has only the shapes, and a layout may be dealt before anybody has chosen the weights |
| sign a tag into each first update, and have nodes refuse a second one | the first bank to upload would decide for all, even if it is the odd one |
| **sign a tag into each first update, list the tags in the manifest, and have banks compare** | chosen |
| hide a fingerprint in some values of the first update | spoils those values for a plain `fetch` |
| make the old warning an error: the average is 5 times further from the start than this bank's update | refuses honest banks that train less than the others |
| look for this bank's initial weights in the average | built first, and removed; see below |

## The tag

A training loop hashes its initial parameters. The client signs an HMAC of that under the round's key, so a node cannot test whether the banks fine-tune some public model.
The tag is in the receipt's entry, and so in the list that two replicas vouch for. The list has a tag only where it changes from one bank to the next: 33 bytes for 10,000 banks that agree,
where a tag for each would add 320 kB to a list of about 160 kB. A round with no tags keeps its bytes.

- Buffers are left out, since a bank may fit a scaler to its own data. A Flower or FLARE program that gives only arrays does not say which are buffers, so there they count.
- Banks that hold their weights in the same types are compared bit for bit. Between float32, float16 and bfloat16 only the signs are compared, which no rounding changes, and which two random models of n values share once in 2^n.
  So the tag has three parts: signs, types and values. A first try rounded every value to bfloat16, and refused a float16 bank, whose values were then rounded twice.
- The hash is kept with the last update, so a restarted program that trains on from that signs the start that it really had.
- An update that is late for the first round joins banks that sign no start. So its own client compares it with the first round's tag, and leaves it out unless they are equal.
- A bank that calls `submit` itself, and gives no `start`, is not compared.

## The statistical check that it replaced

Random initial weights are a fingerprint that survives training. The bank regresses the average on a sample of them, for each tensor and for the whole model. It refuses if other banks'
shares of them are missing, and something of about that size is there instead. The sample is kept with the last update, so a restart refuses again.

Plain averages of real training on scikit-learn's digits, with skewed labels: a linear model, a logistic one and a small network; SGD, SGD with strong weight decay, and AdamW at two rates; 2 to 10 banks; 2 to
200 steps, equal or up to 100 times apart. That makes 120 federations, with 684 banks, for each row.

| initial weights | banks that refuse | with the old warning's rule | federations in which all refuse |
| --- | --- | --- | --- |
| the same | **0** | 55 | 0 |
| each its own | 583 | 168 | 93 |
| one bank has others | 193 | 100 | 27 |

With each bank's own weights, 26 of the 27 federations in which some bank went on had a linear or logistic model. The thresholds were chosen before this run.
Looser ones (half of a share missing, and two standard errors) raised 583 to 594 and 193 to 232, but refused 3 banks that had started alike. Leaving tiny tensors out gained nothing.

[An attack](attack-on-training.md#unrelated-initial-models) then found false refusals where a bank trains far less than its weight suggests, and added one more condition.

It missed these:

- One odd bank among many, unless the first round is gentle. The odd bank usually refuses, and the others go on with its share in their base.
- Tiny models, and weights that start as a constant. Of two banks that did not train, both refused in 25% of trials with 10 values, 72% with 20, and 88% with 36.
- Since [bug 256](bugs/256-a-common-start-is-refused.md), a bank that has not trained does not judge at all.
- A bank that was not in the first round cannot tell a blend from a sound base.
