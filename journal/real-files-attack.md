# An attack on real files and the named base

A model that wrote none of [that work](real-files.md) used the programs as the documents describe them, and compared the results with float64.

## What it found

| fault | fix |
| --- | --- |
| [Removing noise passed the tolerance](bugs/258-removing-noise-passes-the-tolerance.md) | below |
| [One operator could have a local tensor sent](bugs/259-an-operator-shares-a-local-tensor.md) | the bank must consent |
| [An old state folder put older local tensors back](bugs/260-outdated-local-tensors.md) | they are left out, with a note |
| [Some trained tensors were taken for buffers](bugs/261-trained-tensors-taken-for-buffers.md) | they are shared, or refused |
| After a reshape that changed only roles, a good file got `bad_update`. It fitted the old layout too, so the bank did not ask for the new one | The command reads the file again, and Python sends again. A pipe into the command is still refused once. Asking for the orders before every submit would cost every bank in every round |
| A damaged copy of nothing but `format=pt` stopped every fetch | A model with no local tensors goes on, with a note |
| `dataclasses.asdict` failed on a result, and a pickle of its tensors needed our class | The dictionary is made and pickled like any other. It is still a subclass, since a plain one cannot be told from a later one at the same address |

## Removing noise within the tolerance

A decrypted value is within `e` of the truth, and plans made `e` 95% of the tolerance. A variance of 0 can arrive as `-e`, and so can a weight of `-2e`. Raising the one raises the other.
So either `2e` must be within the tolerance, or the fetch must know that the truth is not negative. The middle of a tied pair is the same case.

| option | verdict |
| --- | --- |
| state an exception | It weakens a promise, and the error could reach 1.9e-3 |
| move a value only by the 5% that is left | Most negative variances would stay |
| use the bound for the round's own weights | Not built. It is no smaller when the banks are light, so the NaN would come back in just those rounds |
| refuse every update with a negative `var` or a parted pair | Sound, but it refuses a trained `log_var`, and two layers that only began equal |
| halve the noise of every plan | Every model would pay for a rare case |
| **halve it for a layout that shares a variance or a tied pair** | Chosen. An upload of a million values grew from 5,268,480 bytes to 5,393,920, or 2.4%. Running statistics are local by default, so most models pay nothing |
| **without that room, raise only running variances, and refuse one that is below `-e`** | Chosen for older plans, and for bounds at which float32 alone takes half of the tolerance. It refuses a program that sends differences of such a variance, until a reshape plans the model again |

A plan without room leaves other variances and tied pairs as they are decrypted, as 51b61273 did. Only a round that an older program sent a negative running variance to can still be moved too far.
The training loops raise a buffer that has never been negative at their own bank when they load it. That was not attacked.

## What is left

A bank that forgets `--ignore-metadata` in a round made by hand has named a base for those values, and they stay `stale` with the flag too. Only other values get through, so this costs time but no result. This was found by reading.

## What held

Seven banks played four rounds with `--parameters 1000` and `--json`, on 51b61273 and on this code: fresh files or the very same file, with and without ever fetching; a fetched file unchanged, or changed
with its metadata; and another bank's fetched file. Two rounds of an int64 model followed. Every answer was the same but one: a fetched file that was a round late is now `stale`.
The largest error was 2.1e-6, banks' fetched files had equal bytes, and standard output had only JSON.

A small file had bfloat16, float16, a scalar, an empty tensor, masks of bool and of -inf, a `mask_token` and a scale that began constant, and a statistic whose shape differed between banks.
All were right, also for two models in one state folder and after two new keys. A lost folder gave the averages and a note. Another bank's folder was refused.
New private keys were only read about: the copy is encrypted under the federation's key, which they do not change.

`dev up --model` took GPT-2, BERT, Flan-T5-small and SmolLM2-135M with no flags, at bounds of 64, 16, 512 and 32. Compared with the live models, no parameter was local and no buffer was shared.
Those four played no round, to spare the disk. `timm/resnet50.a1_in1k` passed `make check-models` on the fixed code, with an error of 1.5e-6.
A tied pair and a variance of zeros came back equal and not negative in three rounds each with `compact`, `standard` and key holders, the first two across a new key.
