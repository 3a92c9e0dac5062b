# Bug 596: a repeated revert discards a good round

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It is a loss.

**The steps.** An operator reverted to round 2 and did not see the answer. Round 5 published, and round 6 got a receipt. The same command then discarded round 5 and abandoned round 6.

**The cause.** The command did not say what it was to discard.

**The fix.** A revert to the same round as the last one is refused once a round has published since, unless `--discard` names a round that is still in the model. That command is refused in turn once it has been carried out. The check is made again if any order comes while the operator is asked. The flag names a bad round, and all that was trained from it goes too. To demand the very latest round would keep two operators from ever agreeing while rounds go on quickly. For that to be what the first operator agreed to, any revert ends the proposals of all others.

**The test.** `TestRecovery/what-the-operators-last-meant`, and `TestARevertEndsTheProposalOfAnother`.

**The cost.** A second revert to the same round needs the flag.

**The attack.** An independent tester of the fixes tried it on the real programs, and it held.
