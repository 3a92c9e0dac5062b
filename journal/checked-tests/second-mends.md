# Tests that the further mends changed

The checks of the first mends found more faults, mended them, and changed some tests to fit. A second independent check went through those changes. It read them all, and ran only what it says here.

| Test | Verdict |
| --- | --- |
| `TestAKitNeverGoesBack` | Right, and as strict about keys. It wanted a renewal refused whose newest key is older than the bank's. The mend of bug 22 takes that certificate on purpose. The test now wants every key file to stay as it was, and still wants an older key refused that the bank never had. That refusal is now asked of `AddKeys` itself, and no longer through a letter. A fixed sleep became a wait for the clock. |
| `TestARevokedNodeCannotSecondALiarsKey` | As strict. It calls again only while the bank says `unavailable` in other words. A success or any other refusal still fails it at once, and it still wants "no second node". With the client's old order of calls put back, which once made it fail, it had not passed when it was stopped after 100 s. So that fault still shows, but only at a time limit. |
| `TestRolledBackClusterIsRefused` | As strict. A bank that refuses a cluster now stops it too, so the test rolls back again before it goes on. Every refusal is still wanted, and the count of receipts is read after each bank in place of once. |
| `TestEverySensibleRequestIsMet` | Stricter. A case that was skipped is now run with a smaller weight. |
| `TestOperatorsCommandDoesNotCountARevokedNode` | Stricter: 100 commands in place of 30. |
| `TestAnOverrideKeepsWhatAVoterThatStartsLaterHolds` | Stricter. Two receipts of an open round must now outlive the override too. |
| The test of a cut-off voter's removal, in `frozen_removal_test.go` | Its assertions are the same. Its writes without a timeout now come from a second port, and not from a variable in the product. |
| `TestBackupSavesWhatIsLeftWhenOneResultIsLost` | Right, and stricter. It waits for the partial sums to go, since a result can now be taken from one and would not be lost. It then also restores the backup and plays a round. |
| `TestAPieceIsNotCalledGoneWhileItsReplicaIsStarting` | Right. It is no longer marked as a known bug. |
| The voters' simulation | Stricter. It has one more kind of power cut, and one more check of an override. |
| Two Python tests of an operator who suspends a bank during statistics | As strict. A long deadline makes sure that all four banks are in the first sum. The suspended bank now gets `Forbidden` in place of `Terms`, and the others must still refuse. |
| The Python tests of bugs 50 and 91 | Right. They are no longer marked as known bugs, and want more. What is left of bug 50 has a new marked test. |
| `test_one_operator_cannot_show_a_banks_step_by_suspending_it_for_a_round` | As strict. It waits for the round to open before it suspends the bank. |
| The checks in `lab/campaign` and `lab/promises` | Stricter. They excuse fewer abandoned rounds and fewer answers without a latest round, and a late voter stays away longer. |
