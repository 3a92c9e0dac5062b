# Bug 105: `node refresh` replaces a kit's addresses on one node's word

Status: mended.

**How it showed.** By reading, while [every overwrite at a bank](../../docs/deletions.md#in-a-kit) was being listed. A lying node that was asked first could leave a kit with no address but its own.
An operator's kit remembers no others, so it could then give no order, not even one that revokes the liar, until somebody mended the file.

**The cause.** The command wrote the list from one node's status.

**The fix.** It needs the same list from two nodes, each reached at the address that the list gives it. So the kit still names an honest node that answers.

**The test.** `TestOneNodeCannotChooseTheNodesThatAKitNames` shows it for the call that the command now makes. The old command had no such call, so the test was not run against it.

**The cost.** The command needs two nodes that are up, and that it reaches at their listed addresses. `--from` needs none.

## The attack

An independent check read the fix, and found no fault. One node cannot count twice, since answers are kept by the name that TLS has proved. A liar that forges the list in the ledger can have an honest node confirm it,
but only if the list has that node's true address.
