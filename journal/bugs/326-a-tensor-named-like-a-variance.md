# Bug 326: a trained tensor with `var` in its name never leaves zero

Status: fixed. The flag in a spare slot, which the last section describes, has given way to [a role and a refusal](../stated-model.md#variances-and-ties).

An independent tester of leads that came from reading found it (leads 14). `raw_variance` stayed at 0 where it should have reached -0.003.

**Cause.** `RaiseVariances` went by the name alone.

**Fix.** In a model of differences, a bank that has a negative value there [disputes the tensor](../single-flags.md), and it is then not raised.

**Test.** `test_what_a_name_suggests_holds_only_while_the_weights_bear_it_out` and `TestOneBankCanDisputeATensor`.

## Whole weights

There a step below zero was lost if it was within the error bound. Only the last of these options was built.

| option | what goes wrong |
| --- | --- |
| Raise nothing | True variances turn negative, as in [bug 236](236-negative-variances-from-files.md). |
| Each bank goes by its own last update | Readers of one round get different values, and a bank with no negative value still pulls the tensor back. |
| A bank signs its dispute in the manifest | That shows the nodes a bit of one bank's update. |
| **A flag in a spare slot of the last ciphertext** | There may be none. |

The flag is small, so that it passes the screen. Earlier rounds have zeros there, and give the bits that they gave.
`TestWholeWeightsThatAnyBankHasNegativeAreNotRaised` failed without it.

**Cost.** Banks learn how many raised a flag. If very many do, it can pass what the low bits cover, and all download the whole aggregate. That was not measured.

**The attack.** An independent tester sent -1e-12 in a running variance, once. The result had noise below zero, which the banks sent back, so it was never raised again.
A running variance is now disputed only by a value beyond the noise (`TestARoundingDoesNotDisputeARunningVariance`). For other names that still happens, since such a value may be a true step. `test_a_variance_that_was_once_sent_negative_is_protected_again` is expected to fail.

**What is left.** With `n` such tensors, `n` of every 4,092 model sizes leave too few slots. A further ciphertext would need a new plan. `TestAModelThatFillsItsCiphertextsCanDisputeAVariance` is expected to fail.
A bank is also not heard by itself if its share of the weight is under about twice the error bound over the bound, which is a millionth by default, or over a hundredth of any norm limit.
An outer optimizer still gives the plain average to a tensor that is named like a variance, as the manual says.
