# The founder states the model, and banks compare

## The problem

The nodes' sums were right, and banks still got wrong models with no error. Independent testers, which were models, showed it with scripts at c092c165:

- Two networks from different seeds were averaged through the command, even with a pinned digest. Accuracy fell from 98% to 65%.
- A layer that a new shape added was blended from each bank's random values.
- Folders that numbered their classes differently were averaged, and the result called fraud sound. Adapters with another `lora_alpha` gave 2.5 times the change that both banks sent.
- Each bank guessed from names and from its own update which tensors were variances or tied. So readers of one round could differ, and one rounding error left half of the zero variances negative for good.

## The options

| option | what it breaks | verdict |
| --- | --- | --- |
| Every `submit` in round 1 must give `--start` or `--no-base` | 17 of 25 independent programs ([the trial](trials/demand-a-start.patch)) | lost earlier |
| Founding from a bare file is refused until every role is stated, and the founder's file always pins the start | every example in the manual, and every founder whose file has only the shapes | judged on paper, and not built |
| **The founder may state everything. Founding proposes the rest once, and stops only where a file is ambiguous** | the programs in the changelog's table | built |

The layout gained four optional fields. A stored layout has none of them, so its text, its hash and its signatures are unchanged, and `names.go` gives it the roles that it had.
The whole model's context is a field of the first tensor. That is not pretty, but a layout then carries it through kits, orders, packing, backups and banks' state with no other change.

## The start

A pin is exact, but needs the bank to show its start, since an update does not. Without a pin, we use that training adds its moves to the start.
The layout keeps the signs of up to 512 values of a matrix. The update's mean product with those, over their size, is about 1 if it was trained from them, and about 0 if not.
An update is refused if that share is below 0.3, and four standard errors below 0.8.

These are refusals in 1,000 draws, with normal weights and independent normal moves. The middle column is a true start that weight decay has halved in one round.

| matrices | moves, in sizes of the start | the true start | the true start, halved | another seed |
| --- | --: | --: | --: | --: |
| 2,048, 1,024 and 256 values | 0 | 0 | 0 | 1,000 |
| | 1 | 0 | 11 | 1,000 |
| | 3 | 0 | 44 | 997 |
| | 5 | 0 | 13 | 663 |
| | 10 | 0 | 1 | 48 |
| two of 64 values | 0 | 0 | 0 | 997 |
| | 1 | 0 | 59 | 876 |
| | 3 | 0 | 3 | 48 |

Two rules came after that table, from a tester's programs. Values over four times the size of the start are not judged, since those were test data, so the rows for 5 and 10 are now 0. And the share of a tensor that has shrunk is scaled up, which spares weight decay and catches a smaller initializer.
An update that names no base is not judged either, because `submit --round 1 --weight W FILE` is a stable interface for any values.

So it is a guard, and no proof. A wrongly refused bank gives `--start`, and is then compared with the others by its signed tag. A tag says whether its start was the founder's, so that a bank with no tag cannot pass for one of them.
For added tensors there is no such way round, because a blend in a later round would end a model that has had much training.

Independent random measurements look just like unrelated starts. So a bare file gets a sample only if it has two matrices and a third tensor, and one matrix has the small values of weights.
One vector of random values is therefore still averaged in silence, and `test_unrelated_models_are_refused_though_no_bank_names_its_start` is still expected to fail.

**Cost.** The nodes can read up to 64 times 512 signs of the initial weights. `"start": "independent"` leaves them out. A first update is read once more, by at most 64 KB a matrix.

## Variances and ties

A fetch now goes by the layout and the averages alone, so all readers agree. The flags in spare slots and each bank's note of ties are deleted.
They existed because a fetch would undo a true step that is smaller than the noise. The bank now refuses just such a step, and a larger one passes as before.
To refuse every negative value in a proposed variance would have stopped programs that work today. A name with `raw_`, a negative first value, and copies of a layer are no longer proposed at all.

**What was not deleted.** A model of differences still has its flags for disputes. They are part of its stored plans, and its published rounds must give the same bits when a bank replays them.
Its error bound is also as large as a usual step, so a refusal in their place would stop stored models with copied layers. A stated role never raises them.

## The context

Settings are compared one key at a time, and only where both sides have the key, since a saved `config.json` leaves out defaults and a live one has them all.
A list of keys that count would miss each new architecture's. So there is a list of those that do not. A key that is missing from that list costs a refusal by name, and not a wrong model.
Classes are recorded only if a shared tensor has a row for each, since banks with private heads have classes of their own.

A founder with a bare file records no context, and neither does a stored layout. To refuse what the founder did not state would stop every folder and every Series there.
So an update of whole weights signs 15 bits of a keyed hash for each of four things, in the tag that it already had for its start, and a fetch compares those. That comes a round late, and misses one mistake in 32,768.

## A base that another job has fetched

A bank used to believe `--after R` only if its own state folder had fetched round R. It now believes the caller, unless an older base was named for the same values.
That gives up a guard against a program that names a round which it never loaded, and trains afresh from an older one. Such a program could always do that after a fetch.

## Wrong guesses

- I first called every normalization layer with a weight and no bias ambiguous. Five of our own tests have such a hand-made layer, so others will too. Its statistics must now also be fresh.
- I first took any two random matrices for a network. An older tester's script founds a model on one tied pair and sends independent values, and was refused. Such a program with three tensors is refused now if it gives `--after 0`.
- The first check of ties compared each copy only with the first of its group, and missed a pair that was close after the first had parted.
- The command first compared the context only with the shape that the bank had last heard of. After a new frozen release, a bank with the old one got a receipt. The client now compares under the round's own layout.
