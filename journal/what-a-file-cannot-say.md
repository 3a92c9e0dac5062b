# What a bank's file, or its call, does not say

Several known failures have one form: two banks with different intentions make the same call with the same bytes. This is what was considered for each, and why it stays.
Unless a row says that something was run or built, it was judged on paper.

| bug | the two that look alike | option | why not |
| --- | --- | --- | --- |
| [248](bugs/248-unrelated-initial-models.md) | banks with unrelated initial weights, and banks that want the average of independent values in round 1 | demand `--start` or `--no-base` in round 1 too | `submit --round 1 --weight W FILE` is a stable interface |
| | | pin the founding file, or refuse an update that is far from it | that file often has only the shapes, as in the README |
| | | look for the bank's own update in the average | [built earlier, and removed](common-start.md). It must also refuse the second case, whose average is promised |
| [286](bugs/286-a-trained-tensor-named-like-a-statistic.md) | statistics that a gradient trains, and those that describe the bank's data | refuse statistics that change while their counter does not | run: PyTorch's `InstanceNorm1d` updates its statistics and leaves the counter at 0. Keras has no counter |
| | | demand `--share` or `--local` for every normalization layer | `dev up --model` is promised to take a ResNet with no flag |
| K98 | a constant table, and a tensor that is trained by less than the noise | give back the bank's own values if the average is within the noise of them | that drops small steps for good, which was [bug 228](bugs/228-small-moves-never-add-up.md). Each round is within the tolerance. The training loops and models of differences keep constants exact, as the guide says |
| K22 | none: the banks' questions differ, but no node knows them | sign a tag of the question, and have nodes refuse a second one | the first bank would decide for all, and receipts in different groups are not ordered. Not built |
| | | publish no round with two tags | the banks would wait for an operator, where they now get `MixedQuestions`. Not built |
| | | place each question's cells by its hash, among the others' noise | it hides only while the answers are short |
| [202](bugs/202-a-transposed-tie.md) | a view behind a false `untied=True`, and a private copy that takes the same step | compare values | built, and removed: it refused honest scripts, and cannot see the first round |
| [253](bugs/253-a-backbone-that-is-not-marked-frozen.md) | an old pretrained model and a trained head, in a checkpoint of 51b61273 | refuse every such checkpoint that differs from the program | that is all of them, and they must open. The model is the one that was saved, and nothing is sent from it |
| [447](bugs/447-a-false-start-is-kept.md) | similar new initial weights and half a round's training, both with `round=0` | sign no start when in doubt | a wrong seed would then be averaged in silence, where it now stops the banks |
| [390](bugs/390-a-trainer-never-ends.md) | a newcomer that is late for a job, and one that begins the next | end if no other bank comes for a while | beside slow banks it would end a sound job, and leave them without a quorum |
