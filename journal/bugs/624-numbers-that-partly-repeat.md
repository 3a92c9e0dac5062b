# Bug 624: a sum of numbers that partly repeat shows one bank's (L6)

Status: fixed.

It was a known issue of 0.1.0.

**The cause.** `submit` held a sum to the banks of an earlier one only if all the numbers were the same.

**The fix.** Integers are always signed for the banks of the bank's last sum, unless the call gives `among`.

The other half of that issue, K22, stays open: key holders unmask the totals of different questions, which a compromised node can hand to a bank. They would have to be told the question, which changes the header of a share, and such a round would then need an operator.
`TestKeyHoldersUnmaskNoTotalsOfDifferentQuestions` is expected to fail.

**The test.** `test_numbers_that_are_submitted_again_are_summed_only_among_the_same_banks`.

**What it cost.** With a quorum below the roster, or once after the roster has changed, a program that sends new numbers must give `--among any`. Each later sum makes one more call.

**The attack.** None has been made yet.
