# Bug 588: `publish` does not name the model in which it fails, and holds the others back

Status: open.

The check of the promises found it at ed4ec82b, with the case `a-model-in-which-publish-and-revoke-fail-does-not-hold-up-the-others`. It breaks §A15. Nothing is lost.

**The steps.** One operator may act alone, and revokes the other operator in one of three added models. The other then revokes a bank, and publishes a new key without it.
The command fails as `forbidden`, with "the key is not in use yet, since it might cost receipts: operator operator has been revoked for good". That names no model, though SECURITY.md says that it does.
The other models have been told to open no round before the new key, and do not get that key.

**The cause.** Since 2f86c715, a new key first waits for the open rounds. That step does not add the model to an error, and any error ends the command.
