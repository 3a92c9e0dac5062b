# Bug 631: one operator can revert a federation from before the rule of two

Status: open. It breaks promise 12.

A review of the promises found it at 52238234.

**The steps.** A federation with several operators was dealt before any order took two, and was upgraded. One operator gives `round revert`, and the banks train from an earlier round. `approvals require` ends that for good.

**The cause.** Such a federation stored exactly what one with a single operator stores, or one that was dealt with `allow_one_operator_to_act_alone`. The genesis names no operators, and a kit's version is rewritten with the kit.

**What was considered.** A revert could be refused until an order has said whether one operator or two are needed. If one operator may give that order, it protects nobody. If it takes two, or the authority, then every federation of 0.1.0 that has chosen one operator loses the revert until it has acted, and would find that out with a poisoned model. Neither was built.

**The test.** `TestOneOperatorCannotRevertAFederationFromBeforeTheRuleOfTwo` is expected to fail.
