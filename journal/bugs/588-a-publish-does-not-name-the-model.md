# Bug 588: `publish` does not name the model in which it fails, and holds the others back

Status: fixed.

The check of the promises found it at ed4ec82b, with the case `a-model-in-which-publish-and-revoke-fail-does-not-hold-up-the-others`. It breaks §A15. Nothing is lost.

**The steps.** One operator may act alone, and revokes the other operator in one of three added models. The other then revokes a bank, and publishes a new key without it.
The command fails as `forbidden`, with "the key is not in use yet, since it might cost receipts: operator operator has been revoked for good". That names no model, though SECURITY.md says that it does.
The other models have been told to open no round before the new key, and do not get that key.

**The cause.** Since 2f86c715, a new key first waits for the open rounds. That step does not add the model to an error, and any error ends the command.

**The fix.** That step now passes over an added model which refuses its order as `forbidden`. Any other failure still ends the command, and names its model.

Two rules meet here. Once the first model has the new key, nodes take no upload under the old one in any model. So to go on strands the open round of the model that failed, and no command is to give up a receipt without `--abandon-open-rounds`.

| option | verdict |
| --- | --- |
| Only name the model, and ask for the flag | The flag gives up the open rounds of every model, so a dishonest operator would cost the honest models their receipts |
| Go on past every failure | A model that is unavailable for a minute would lose its receipts |
| **Go on only past a model that refuses the operator** | Chosen. Whoever could revoke the operator there alone can abandon that model's round too |

**What is left.** The status of an open round is one node's word, so a compromised node can have `publish` go on and strand a round with receipts. That was so before, and was read and not run.
Such a round is not published, so no answer is wrong.

**The test.** `TestOneOperatorCannotHoldUpTheKeyAfterAnExpulsionBySpoilingAModel` fails without the fix. It also shows that the key still waits for another model's round. No test has a failure of another kind.
Twenty runs of it at once found a race in the older tests' `addModel`, which returned when one node served the model, while an attack then called another. It now waits for all.
