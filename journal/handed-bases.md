# A handed base may confirm, and may not outvote

**Problem.** A round's step is taken from [the base that most of its banks signed](common-base.md). A newcomer under a new key has only a file that it was handed. That has no outer momentum, and may be old or rounded.
Yet it counted like any other (bugs [324](bugs/324-a-handed-base-outvotes-the-others.md) and [329](bugs/329-newcomers-never-get-the-base.md)).

| option | what goes wrong |
| --- | --- |
| Newcomers sign nothing, and the majority is among the rest | One bank could choose the base for all. It was not built. |
| Newcomers sign nothing, and without a majority each bank works the base out | It was [built](handed-bases.patch), and undone after the attack below. |
| **Newcomers sign a marked tag, which counts only if the others do not outvote it** | A round with only newcomers has no others. |

With momentum a handed base is never the true one, so there newcomers sign only the mark. At first they could then fetch only after an older bank had, since only such a bank has the momentum.
Now those give their base to a node when they first submit under a new key. The node sets it aside, and takes it only if the published round vouches for it.

If no base is pinned, a bank that can work out the round before does so. One that cannot takes the snapshot that most of the older banks signed, and compares its weights with any file that it was handed.
So it has the momentum on the word of what may be a minority, and without a file the weights too. Its tag in the next round shows if that was false, and that round's snapshot replaces this one.

First values of a new tensor cannot be worked out. So a round that adds tensors and pins nothing has no result, which every bank can tell from the manifest (bug [327](bugs/327-first-values-that-differ.md)).

## What an independent tester found in the second option

| find | now |
| --- | --- |
| A round of only newcomers gave each its own result | They wait until an older bank has confirmed their file. |
| One bank's wrong first values replaced those of four | That round has no result. |
| The check of a handed file refused only once | A bank with such a file never passes the check by. |
| A second `base` overwrote one that a move had been sent from | It goes by the base that was last trained from, and not by a guess at the round. |
| After a round with no result, part of the agreed file was ignored | All of it is taken. The momentum starts again, so newcomers agree too. |

## What another found in the third

| find | now |
| --- | --- |
| Bugs [506](bugs/506-a-lost-shapes-tensor-is-overwritten.md) and [507](bugs/507-a-snapshot-of-a-round-with-no-result.md) | Fixed. |
| After a restore, two newcomers took two older banks back to the backup | Two or more verified banks win a tie. A minority still cannot choose a lost round, which nobody could check. |
| A wrong `base` could not be corrected after a refused `submit` | The bank notes the state's tag when it signs, and goes by that. |
| An early snapshot was refused if the round had just published | It is then taken like any other. |
| A loop replaces the first values that `base` gave | It refuses ([bug 524](bugs/524-a-loop-replaces-a-given-base.md)). |

From reading, and not fixed: if the key changes while banks give their file after a round with no result, their tags can differ. They may then have to give it once more.
