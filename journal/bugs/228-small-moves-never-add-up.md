# Bug 228: Small moves never add up in a tensor that most banks keep exact

Status: mended. It came with the fix of [bug 223](223-noise-in-a-mask.md), which was worse.

## How it showed

An independent check of that fix found it, with two banks on a real cluster, weights of 99 and 1, and a tolerance of 1e-3. A shared parameter started as an identity matrix.
Only the light bank trained it, by 0.03 in each round. Twice both banks began again with a new model and a new `SharedBase`, as after a restart. There was no error and no warning.

| after 20 rounds | the heavy bank's value had moved by | without the fix of 223 | the banks' bases differed by |
| --- | --- | --- | --- |
| plain averaging | 0 | 0.006 | up to 0.0004 |
| FedAdam | 0 | 0.02 | 0.001 |

The difference did not grow, and it came back after each restart. With FedAdam it is one step of Adam, which was 0.04 in a run with `lr=0.3`.
A step of 0.2, which took the average beyond the error bound, added up as it should.

Every fetched average was the same at both banks, and a true average of what they sent. What is lost is the light bank's training of that tensor.

## The cause

A bank that does not train a buffer, or a tensor of whole numbers, takes an average within the error bound for noise. It sends its exact values again, which undoes its share of the move.
So it takes such a tensor, banks with most of the weight that leave it wholly untouched, and a round that moves none of its values beyond the error bound.

## What was tried

The bank could send the average on, and show only its model the exact values. Moves would then add up, but so would noise. On a real cluster, an untrained mask that was
sent on in this way left the error bound after 2, 3 and 18 rounds in three trials, which is bug 223 again. One round's average cannot tell a small move from noise.
A test over many rounds might, but it would need a record that survives restarts, and was not built.

## The fix

While a tensor's average is within the error bound of its first values, a bank that trains it [sends all its steps so far again](../roles.md#constants). The others keep their exact values, and the moves add up.
At first a bank that was left out of a round started that sum again, so one that often was never moved the tensor. It now keeps the steps of the last round that it was in and loaded, also through a restart.

## The tests

`test_small_moves_add_up_to_their_plain_average` and `test_small_moves_outlast_a_restart_and_a_round_that_their_bank_misses`, in `python/tests/frameworks/test_constants.py`.
