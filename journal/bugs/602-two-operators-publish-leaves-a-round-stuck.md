# Bug 602: two operators' publish leaves the open round stuck

Status: fixed.

An independent tester of the operator's tools found it at 52238234.

**The steps.** Both operators gave `publish --abandon-open-rounds`. The key took effect, the round was not abandoned, and it took no upload until a third command.

**The cause.** The first command proposed the key, but not the abandonment.

**The fix.** It proposes both. If another round has opened under the old key by the second command, that says that the key is in use, and proposes to abandon the new round.

**The test.** `TestScripts/two-operators-give-up-a-round-for-a-key`.

**The cost.** Nothing.

**The attack.** An independent tester of the fixes tried it on the real programs, and it held.
