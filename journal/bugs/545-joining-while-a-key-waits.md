# Bug 545: A bank that joins while a new key waits cannot submit

Status: open. It is a stop, in plain use.

An independent tester of the operator's tools found it. The authority had made a key that awaited the banks' consent. A bank that was dealt and enrolled meanwhile got `wrong_key`.

**Cause.** A newcomer gets only the authority's newest key.

**Why it stays.** A new key before a bank joins is how a federation keeps the earlier rounds from it, so it must not get the one in use. The authority is offline, and cannot tell whether its newest has been published.

To count the bank only from the first round under its key would end the wait for it, but the bank could still not submit. Its enrolment would also need a new signed field, which every program of 0.1.0 refuses. That was not built. The bank's refusal now names the remedy.

**Test.** `TestABankThatJoinsWhileAKeyWaitsCanSubmit` is expected to fail.
