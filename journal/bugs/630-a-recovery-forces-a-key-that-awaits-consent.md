# Bug 630: a recovery forces a key that awaits the banks' consent

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It stops the rounds.

**The steps.** The authority had made a key with a holder's new card, and the banks had yet to consent. The operators recovered the ledger with a first round. The resume was refused until that key was published, and every bank then refused to submit.

**The cause.** A restore leaves such a key unused, by what its plan says. The confirmation of a recovery has no plan, and always named the newest key.

**The fix.** That confirmation also confirms each older key that a restore could go on under, by the same rule. The resume uses the one that the ledger has. A kit that has published the newer key still refuses.

**The test.** `TestResume/a-key-that-awaits-consent`.

**The cost.** The authority signs once more for each such key.

**The attack.** An independent tester of the fixes tried it on the real programs, and it held.
