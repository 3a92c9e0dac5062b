# Bug 440: One node makes `revoke --bank` skip an added model

Status: fixed.

**Who found it.** `SECURITY.md` admitted it. It is K19 in the list of known bugs.

**How it showed.** While the other nodes were away, one answered that the bank was not on an added model's roster. The command succeeded, and that model's chain had no revocation.

**The cause.** If no node carries an order out, one refusal ends it. That is harmless where the command then fails, but here it was taken to mean that there was nothing to do.

**The fix.** The command reads that roster [from two nodes](../two-words.md), and fails unless both say that the bank is not on it.

**The test** is `TestOneNodeCannotMakeARevocationSkipAModel`.

**The cost** is three more calls for each model that lacks the bank.
