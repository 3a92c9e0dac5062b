# The last wrong answers in training

This was the reasoning at release 0.1.0. Bugs 253, 273 and 286, and most of 248, have since been fixed by refusing what is in doubt, and the tests named here were replaced.

## The problem

The known issues had eight rows about training. Each got one question: do the wrong run and some right run give the product the same bytes?
If not, there is something to look at, and so a fix. If they do, no code can be right in both.

## What was fixed

| the wrong run | what tells it from a right one | the rule |
| --- | --- | --- |
| Initial weights are written through `.data` between `SharedBase` and `catch_up` | The values. PyTorch's count of writes misses them | The first `catch_up` reads the start again, unless the model shows training |
| Initial weights are loaded after `catch_up`, or the program puts its own copy back before it trains | The weights change before any gradient exists | A hook samples them at the first gradient, and then removes itself. See below |
| A private buffer is another random projection | The founder has the right one | The founder records the signs of each private buffer that is a matrix of both signs. A bank compares those that its training leaves unchanged |
| A random projection is in a buffer that `state_dict()` leaves out | The live model still lists it | `SharedBase` compares it like any other, if under 70% of its signs equal those of the row before. Tables of sines are usually kept so, and banks may compute them to other lengths |
| Two banks give trees plain arrays, with their columns in different orders | Nothing in the values: it looks like other customers | So an array without `feature_names` is refused. To compare each column's distribution would show a bank's rows, and refuse banks that rightly differ |
| An adapter's folder names other frozen weights by a path | The weights are on that machine | The command compares the first 1,024 values of each matrix there |

**The first gradient.** In round 1 an update is refused if over half of the sampled values had changed by then, and the trained weights are nearer to those than to the start.
The second condition spares noise that training adds and takes off again. In a later round it is refused if the weights had gone three quarters of the way back to those that the average replaced.
To refuse any change before a gradient was simpler, and would have stopped pruning, and methods that mix the average with the bank's own weights on purpose.
To take the late weights for the start would break nobody, and needs one more copy of the model. A hook on a tensor is not pickled or copied with the model, which was the objection to a hook on `load_state_dict`.
FSDP2 computes gradients for other tensors than the model's, so there the optimizer's first step counts.

**Buffers.** To record all of them would refuse every bank's own scaler and class weights. Exact digests would refuse a table of sines that another processor has computed, so only signs count.
A queue of random vectors looks like a projection at founding, which is why a buffer that changes is not compared. For the same reason a plain `submit`, which cannot see a change, compares none.

**Adapters.** Hashing a whole frozen model at each `submit` would read gigabytes. Fine-tuning moves every matrix that it touches, nearly always also at its beginning.

## The limits

Bugs 202, 248, 253, 273 and 286 have since been mended by refusing what is in doubt, and their tests have other names. Their own files have the present state.

**Values do not say what they mean.** In each row, the two programs make the same calls with the same bytes, and the manual promises the right one its result.

| the wrong run | the right run with the same bytes | test |
| --- | --- | --- |
| Vectors from different seeds are averaged, or a bank names a start that it did not train from ([248](bugs/248-unrelated-initial-models.md)) | Independent measurements, or training that has moved far. Any update can be reached from any start | `test_unrelated_vectors_are_averaged_as_measurements_unless_the_banks_name_their_starts` |
| The statistics of a whole normalization layer are trained ([286](bugs/286-a-trained-tensor-named-like-a-statistic.md)) | PyTorch's `InstanceNorm1d`, [byte for byte](trials/same_bytes.py) | `test_the_statistics_of_a_whole_layer_are_averaged_only_if_they_are_stated_to_be_trained` |
| Updates leave out a trained mask ([273](bugs/273-a-trained-mask-is-never-averaged.md)) | A causal mask that the library does not save | `test_an_update_may_leave_out_a_mask_unless_that_is_stated_to_be_trained` |
| `untied=True` is false, and only copies are shown ([202](bugs/202-a-transposed-tie.md)) | A script that copies its trained base into a target network | `test_a_hidden_tie_returns_just_what_an_untied_script_may` |
| A program with no gradients, or a script in Flower or FLARE, puts other weights in place of those that it was given | Training that ends at the same values | |
| A constant looks like trained weights, and takes noise | A tensor that training moves by less than the noise | |
| Adapters lie on two releases with one name, or on a folder that is on another machine | The same folders, on one release | |
| Banks differ in a random private vector | Each bank's own mean of its features | |

The last four have no test of their own, since the product is given the same values in both runs. A heuristic for 202 [existed](bugs/202-a-transposed-tie.md#tensors-that-move-as-one), and it did refuse the right run.

**A checkpoint of 51b61273 has no marks** ([253](bugs/253-a-backbone-that-is-not-marked-frozen.md)). A tensor in it that differs from the program's is an old pretrained layer, or a trained one. Even one that is frozen now may have been trained before.
It must open whole, as `test_a_checkpoint_without_marks_opens_whole_since_all_of_it_may_be_trained` shows. Training tells the two apart, and the refusal then comes before anything is sent.

## Starts in different types

These were compared only by their signs, so a layer that one bank had scaled was blended in. No hash is the same for all three types, since their rounding intervals overlap in a chain.

| option | verdict |
| --- | --- |
| Refuse different types | It stops right programs, and only after round 1 |
| One hash for each type of 16 bits | It is exact for float32 against either, and says nothing of float16 against bfloat16. So it needs the next option beside it |
| **Sizes that are compared with a tolerance** | Built. It is one rule for every mixture of types |

Each bank takes the logarithm of each tensor's mean magnitude, in units of 1/512 of a doubling. Rounding to bfloat16 moves that by 3 units at most. The tag carries their mean, and two sums with fixed random factors, divided by the square root of their number.
They are added to six bytes of the keyed hash of the signs, so nodes see only the differences between banks, and stored tags compare as before. The client allows 16 units, or 2.2%.
The mean can never refuse a common start. Nor can the sums with up to 15 tensors, and with more it would take many constant tensors that all round as badly as they can.

What still passes has every sign in common, and sizes within the tolerance. With 300 tensors, a single one must differ by about half to be seen. A pinned digest or `initial=` is exact.

The second option was looked at again, to stand beside the sizes. It fits the tag, in the bytes that different types leave unused.
But it refuses a bank that has made float16 from a file of bfloat16, beside one that has the float32 release, and that refusal comes after round 1 and ends the model.
It would catch only a start with every sign in common, which no other seed and hardly any fine-tuning has. So it was not built.

## A copy that comes back within a step

This passes the first gradient. An honest step can land in the same place: with one step in a round, that is what convergence looks like. So values cannot tell.

| option | verdict |
| --- | --- |
| Step a deep copy of the optimizer from shifted weights | A copy loses the optimizer's attributes, doubles its memory, and cannot see a copy in the program's own loop |
| Refuse any step that goes back | It stops Newton's method, and every foreign optimizer at convergence |
| Shift the weights in every round | It changes every program's training |
| **Shift one value, once, after a step has gone back** | Built, in `_first_steps.py` |

The shift is made after that weight's gradient is known, so no honest step can answer it, however fast it converges. A step that starts from a copy loses it. An honest one keeps it, and it is then taken off.
A step of PyTorch's own is never suspected. Nor is a solver that computes several gradients within its step.

The first version shifted at the very next gradient. With accumulated gradients, Newton's method then saw the shift and undid it: it was refused, or ended 0.75 away in that value.
Now an optimizer's hooks bracket its step. A loop with no optimizer gets the shift at the last gradient of the next round, by the count of the round before.

There, and with one step in a round, the refusal comes a round later, so one update with an undone average is sent. An optimizer with state is refused at once if its step back is four times as long as its whole last round.
A copy that stays within four steps of the average is not noticed until it has drifted further, and undoes no more than that.
The tests are `test_a_copy_outside_any_optimizer_is_refused` and its neighbours. None has been run with FSDP2.
