# Bug 298: With groups, the status can count too few receipts

Status: open.

**How it showed.** Recording run 562163 had seven nodes in two groups, and was so starved that a status took 10 to 27 s. In round 8 the status counted 2 receipts three times, and then 1 twice (§R10).
Both receipts were in the published sum.

**The likely cause**, from the code. A node follows only its own group's receipts. For another group, `receiptCount` takes the word of those of its nodes that answer in time.
If none does, it uses that group's last summary in the ledger, which can be behind, and does not say so. Commit 51b61273 has that function too.

**A fix** would read that group's receipts from the ledger when none of its nodes has answered. No test plays this yet.
