# Real model files

## The problem

A test with seven public models found that none passed `dev up --model`, `submit` and `fetch` as published. Three were refused for an integer buffer, and four for a value beyond the bound.
With the integers removed and a bound found by guessing, both ResNets [gave only NaN](bugs/236-negative-variances-from-files.md). Fetched files had no metadata, and Transformers 4.46 crashed on them.
All our own tests had used files that we wrote ourselves.

## Which tensors stay at the bank

| option | verdict |
| --- | --- |
| each `submit` guesses from names | Banks could disagree, nobody would be told, and a wrong guess could not be overruled |
| average the statistics, and clamp | ResNet-18 then needs a bound of 8,000, which makes every weight's error 2.4e-4 instead of 2.1e-6. The clamp stays, for layouts that share a variance |
| a list beside the layout | It would need a field in the kit, the order and the origin. A mark on the tensor reaches all three |
| **`"local": true` on the layout's tensor, proposed once and said aloud** | Chosen. The field is left out when false, so every stored kit and order keeps its bytes and its hash |

The proposal errs towards sharing, because a tensor that is wrongly local loses its training, and one that is wrongly shared only gets noise or a refusal. So zeros, ones and the identity are never taken for masks,
nothing called `weight` is, and `amount_moving_mean` counts as a statistic only with a variance beside it. GPT-2's mask is a float32 tensor called `attn.bias`, so names alone cannot find it.
Finding it and the largest value takes one pass over the file, 32,768 values at a time.

## Where a fetch gets them from

| option | verdict |
| --- | --- |
| only `--like` | With no flag, a ResNet would load with untrained statistics |
| remember the path of the submitted file | The file may be gone or overwritten, and standard input has no path |
| a copy in the state folder, in the clear | That folder promises to hold no plaintext, and statistics describe the bank's data |
| **a copy there, encrypted with age under a secret from the bank's key** | Chosen. It is written as the update is read, and takes effect with the receipt, so a refused file replaces nothing |

A bank that has submitted nothing gets the averages and a note. A refusal was considered, but an auditor's bank may want just the averages, and a missing tensor is not a wrong one.
Without `--like` the averages stay float32, since rounding to bfloat16 in every round loses small steps.

Transformers unties an embedding and an output layer that differ at all. So the layout also marks such a pair if it was equal in the model's file, and a fetch makes them equal while they are within twice the error bound.
The price is that two tensors which have only just parted can be off by three times the error bound, so this is skipped where that could pass 1e-3.
That broke the promised tolerance, and [was replaced](real-files-attack.md#removing-noise-within-the-tolerance).

## The bound

MiniLM's largest weight is 7.91. A bound of 8 takes the file and then refuses it after a little training, so "fits well" means at most three quarters of the bound.
The default tolerance would have been 1e-3 for T5. Taking the finest that can be planned gives 2e-4, and keeps 1e-5 up to a bound of 64.

A first version left the consent to an added model's larger bound to each bank, even in a trial. Fifteen of our own scripts would have needed a change, since their values reach 8, and so would a user's.
Now a trial cluster's banks accept a bound that the file needs. One that an operator asks for by a flag still needs their consent.

## The result

The script of `make check-models`, on three cores of a busy machine. Three banks with weights of 3,000, 1,000 and 500 moved each weight by 1e-4, on five nodes, of which one was killed after the first receipt.
"Answers" is the largest difference from the outputs of the exact average, over the largest output. Seconds cover the whole cluster's life.

| model | local tensors | bound | upload, MB | error allowed | error | answers off by | seconds | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sentence-transformers/all-MiniLM-L6-v2 | 1 | 16 | 122 | 9.5e-06 | 1.1e-06 | 2.9e-05 | 11 | right |
| timm/resnet18.a1_in1k | 60 | 32 | 66 | 9.0e-06 | 2.1e-06 | 6.6e-06 | 9 | right |
| microsoft/resnet-50 | 159 | 128 | 147 | 1.6e-05 | 1.3e-06 | 9.6e-04 | 12 | right |
| distilbert/distilgpt2 | 6 | 64 | 471 | 8.1e-06 | 1.1e-06 | 4.1e-06 | 33 | right |
| google-t5/t5-small | 0 | 2048 | 371 | 1.4e-04 | 2.7e-05 | 2.5e-05 | 22 | right |
| openai/whisper-tiny | 0 | 128 | 217 | 1.6e-05 | 1.7e-06 | 6.7e-05 | 14 | right |
| facebook/dinov2-small | 0 | 128 | 127 | 1.6e-05 | 1.7e-06 | 4.7e-04 | 11 | right |

An earlier run had the same verdicts, with errors of the same size, and took up to 100 s. Two more models were run on two cores:

| model | local tensors | bound | upload, MB | error allowed | error | answers off by | seconds | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| facebook/detr-resnet-50 | 110 | 8 | 219 | 9.5e-06 | 1.1e-06 | 1.2e-04 | 113 | right |
| facebook/wav2vec2-base-960h | 0 | 64 | 543 | 8.1e-06 | 1.3e-06 | 6.0e-05 | 94 | right |

T5's error was 2.7e-5 at a bound of 2,048. The first test had 1.3e-4 at 1,024, with the default tolerance.

## A node's memory

`plan` said 4 GB for any model. These are the runs that a review measured on three nodes, with no limit set. They were not repeated.

| parameters | update, GB | a node used, GB | 1 GB and five times the update |
| --- | --- | --- | --- |
| 100 million | 0.53 | 2.2 | 3.7, so 4 |
| 200 million | 1.05 | 4.2 | 6.3 |
| 500 million | 1.31 | 6.9 | 7.6 |
| 1 billion, stopped in its second upload | 2.63 | 8.3 | 14.2 |

The line is drawn above those four points, and is no model of the node. For more nodes it takes the fullest node's share of the shards, which was not measured.

## What is left

- A quantized model is refused, and so is a folder of shards.
- Sinusoidal tables and other constants with ordinary values cannot be told from weights. They get noise unless `--local` names them.
- `digest_of` covers a mask that the layout keeps local, and `check_initial` does not. Pin the digest of the shared tensors.
