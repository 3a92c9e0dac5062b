# Bug 111: A failed read makes an operator's command overwrite the kit's file of revocations

Status: mended.

**How it showed.** By reading, while [the list of deletions](../../docs/deletions.md#at-a-bank) was checked against the code. It says that this file only grows.

**The cause.** A file that could not be read counted as empty, and was replaced by what the nodes showed just then. If only a liar answered, later commands could count a revoked node again.

**The fix.** The file stays as it is after a failed read. One that is missing or damaged is still written anew.

**The test.** The script `unreadable-revocations` in `cmd/sealedsum/testdata` fails without the fix.

**The cost.** While the file cannot be read, the kit notes no new revocation, and each command relies on asking the nodes.

## The attack

An independent check read the fix, and found no fault. Only a missing or damaged file is written anew, and after a failed read the command still asks the nodes. It did not run the script.
