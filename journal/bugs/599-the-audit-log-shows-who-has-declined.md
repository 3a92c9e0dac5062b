# Bug 599: the audit log shows which bank has declined

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It is a leak.

**The steps.** The size in a `decline` line follows from the length of the bank's name. A script named the bank in 12 lines of 12.

**The cause.** The size was added after the caller had been taken out. A refusal's words were too, and a decline that was refused unread had its caller.

**The fix.** Such a line is built last, from the four fields that are the same for every bank. A member's complaint that is refused unread is treated in the same way, and so is the node's debug log.

**The test.** `TestTheAuditLogsAccountForARound`.

**The cost.** The log does not say whose complaint was refused unread.

**The attack.** An independent tester of the fixes tried it on the real programs, and it held.
