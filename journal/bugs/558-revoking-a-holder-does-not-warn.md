# Bug 558: `revoke --holder` does not say that the rounds will stop

Status: fixed.

An independent tester of the operator's tools found that neither the dry run nor the question said that too few key holders would be left. Both also doubted the spelling of a running holder's name.

**The cause.** The command described only the loss of a bank or a node, and looked for a holder's name among recent callers and letters.

**The fix.** It reads the holders of the newest key, counts those that are not revoked by name, and says when they fall below the threshold. It does not refuse, since a stolen key must go at once.
The script `holders` failed before. The fix has not been attacked.
