# What a bank's file, or its call, does not say

Several known failures have one form: two banks with different intentions make the same call with the same bytes. This is what was considered for each, and why it stays.
[A later design](stated-model.md) lets the founder say what a file cannot, and ends most of these.
Unless a row says that something was run or built, it was judged on paper.

| bug | the two that look alike | option | why not |
| --- | --- | --- | --- |
| [248](bugs/248-unrelated-initial-models.md) | banks with unrelated initial weights, and banks that want the average of independent values in round 1 | demand `--start` or `--no-base` in round 1 too | `submit --round 1 --weight W FILE` is a stable interface |
| | | pin the founding file, or refuse an update that is far from it | that file often has only the shapes, as in the README |
| | | look for the bank's own update in the average | [built earlier, and removed](common-start.md). It must also refuse the second case, whose average is promised |
| [286](bugs/286-a-trained-tensor-named-like-a-statistic.md) | statistics that a gradient trains, and those that describe the bank's data | refuse statistics that change while their counter does not | run: PyTorch's `InstanceNorm1d` updates its statistics and leaves the counter at 0. Keras has no counter |
| | | demand `--share` or `--local` for every normalization layer | `dev up --model` is promised to take a ResNet with no flag |
| K98 | a constant table, and a tensor that is trained by less than the noise | give back the bank's own values if the average is within the noise of them | that drops small steps for good, which was [bug 228](bugs/228-small-moves-never-add-up.md). Each round is within the tolerance. The training loops and models of differences keep constants exact, as the guide says |
| [253](bugs/253-a-backbone-that-is-not-marked-frozen.md) | an old pretrained model and a trained head, in a checkpoint of 51b61273 | refuse every such checkpoint that differs from the program | that is all of them, and they must open. The model is the one that was saved, and nothing is sent from it |

## What was built in the end

| bug | chosen | turned down |
| --- | --- | --- |
| K22 | Each bank signs its question. The round publishes, so the banks get `MixedQuestions` at once, but nodes give its aggregate to no bank | Nodes that refuse a second question let the first bank decide for all. Not publishing needs an operator. Any bank can take off a mask that follows from the question |
| [202](bugs/202-a-transposed-tie.md#tensors-that-move-as-one) | refuse tensors that were given apart and came back alike | any match of values, which refused honest scripts |
| [447](bugs/447-a-false-start-is-kept.md#two-starts) | sign both starts | signing none would average a wrong seed in silence |
| [390](bugs/390-a-trainer-never-ends.md) | at one round only, go on if the others do | ending whenever no other bank comes would end sound jobs |

K22's tests are `test_the_answers_to_different_questions_cannot_be_decrypted` and `TestNodesGiveNoBankTheTotalsOfDifferentQuestions`. A compromised node or an operator can still hand that aggregate to a bank, since key holders do not know the questions.
A sum by `submit` with no `among=` is unchanged: the client cannot know whether two different vectors count the same rows.

## Why four of them stay

In each, another program makes the same calls with the same bytes, and is promised the result that the first gets. So no code can refuse or change one without the other.

- **248.** Three banks send independent random values with `submit --round 1 --weight W FILE`. If those are measurements, their average is promised. If they are unrelated initial models, the files are the same.
  [A build that demands `--start` or `--no-base`](trials/demand-a-start.patch) in round 1 broke 17 of 25 independent programs that use model files. Comparing sketches of the updates would refuse the same measurements, and give each bank something of one other's upload.
- **286.** [This script](trials/same_bytes.py) trains a layer's statistics by gradient. Its founding file and its update are, byte for byte, those of PyTorch's `InstanceNorm1d`, whose statistics describe a bank's rows, and are promised to stay there with no flag.
- **273.** An update that leaves out a trained triangle of ones has no byte of it. It is the update of a model whose causal mask is not saved, and an update is promised to be able to lack local tensors.
- **K10.** A restart with a new release of the frozen model under PEFT is promised to work. The model is the same whether or not the bank meant to take that release, and the log names it.
