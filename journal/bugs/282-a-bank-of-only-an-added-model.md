# Bug 282: A bank that is enrolled only in an added model cannot open it

Status: fixed.

**How it showed.** The manual said to enrol a bank in each model that it concerns. After `bank enrol --model cards`, the list showed the bank as active, and it was told that it is not enrolled.

**The cause.** A bank learns of an added model from the first model's orders, which only that model's banks could read.

**The fix.** A bank that any added model has enrolled may read the first model's orders, and nothing else of that model. Its letters come by way of its own model.
The first model's chain takes its revocation, which shuts it out of all. That needs no new kind of member, and no new format: the chain could always revoke a name that it has not enrolled, and only a node's check for misspelt names refused that.
A restore treats such a bank as any other, and not as one whose enrolment is lost.

**What failed.** The command first refused such a bank. That broke a program that enrols a bank in the added model and then in the first,
which the release allows. `TestEveryAverageIsRightThroughMixedChanges` met the refusal. It then warned, and said to enrol the bank in the first model and suspend it there.

**The tests** are `TestABankOfOnlyAnAddedModelCanLearnOfIt`, and the script `a-bank-of-only-an-added-model`.

**The cost.** A node looks at each added model before it refuses a stranger the orders. Such a bank has the key from which every model's is derived, so only the nodes keep the other models' rounds from it.
