# Bug 498: After another power cut, the same `--first-round` is refused

Status: no bug.

An independent tester of the operator's tools reported it against §F12. The nodes lost power just after an override had acted, and the same command then said that its round had been used.

That is a second override, and not a repeat. The first round also names the ledger's epoch, and two ledgers of one epoch cannot be ordered.
The number that the refusal suggests works, and so does `--disks-are-current`. Neither loses anything more.
