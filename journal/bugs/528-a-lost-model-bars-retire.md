# Bug 528: After a restore has lost a model, no key holder can retire its old key

Status: fixed.

An independent tester of the operator's tools found it. `retire` failed for good, naming a round of the lost model.

**Cause.** A holder deleted a model's last shares only at an order to remove it.

**Fix.** It also does so for a model that the restored orders lack, or that the authority's confirmation calls lost.

**Test.** `TestAHolderDeletesTheSharesOfAModelThatARestoreHasLost`.

**Cost.** Nothing that was noticed.
