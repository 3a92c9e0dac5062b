# Bug 335: small frozen tensors get noise

Status: fixed.

An independent tester of the model of differences found it (differences 10). Of 80 small frozen tensors, 23 changed by up to 2e-5.

**Cause.** Blocks share flags if there are too many, and without `half_error` any move raises a shared flag.

**Fix.** A plan whose blocks would share flags must have `half_error`, under which [each row has its own](../single-flags.md).

**Test.** `TestTinyTensorsThatNobodyMovesGetNoNoise`.

**Cost.** Such a model may take one bit more, and a `bits` that is too low for that is refused.
