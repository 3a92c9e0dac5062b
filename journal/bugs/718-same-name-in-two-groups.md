# Bug 718: Two groups that use one job name at the same time do not take turns

Status: fixed.

An independent tester who attacked the fixes of the trees found it. Release 0.1.0 has it too.

**The steps.** Two groups with no bank in common each name their members, and call their job "cards". One group got `Forbidden`, although it got its model if it called later.

**The cause.** The roll call refused by the name alone. The look at the latest round also compared the members.

**The fix.** Both call one function, which refuses a bank only if it wants one of that job's members, or names none.

**The test.** `test_the_jobs_of_two_groups_take_turns`, with the same name.

**The cost.** None.
