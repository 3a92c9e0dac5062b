# Bug 634: banks that wait for the result take every connection, and the quorum never comes

Status: open. No fix has been tried yet.

An independent tester of the limits found it at 52238234. It breaks §Q10. No receipt is lost, and no sum is wrong.

**The steps.** Five nodes may each open 1,024 files, and 3,000 banks come over 40 s. Those with receipts hold nearly every connection while they wait for the manifest, so other banks, nodes and operators cannot connect.

**The cause.** A wait for a manifest counts as a busy connection, and a full port closes only idle ones and strangers.

**The fix to try.** End those waits first when the port is nearly full, and keep places for nodes and operators.

**The test** that is expected to fail is `TestBanksThatWaitForAResultKeepNoNodeOut`.
