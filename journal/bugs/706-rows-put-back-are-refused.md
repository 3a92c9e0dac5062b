# Bug 706: A bank that puts its rows back, as the error says, is refused

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** A bank lost its files and came back with other rows. After that, the job was refused with either set.

**The cause.** The record was written before the rows were compared.

**The fix.** A record binds a bank only once the members have agreed, and is deleted if they do not.

**The test.** `test_a_bank_that_has_lost_its_folder_cannot_come_back_with_other_rows`.

**The cost.** None.
