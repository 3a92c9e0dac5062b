# Bug 335: small frozen tensors get noise

Status: open.

An independent tester of the model of differences found it (differences 10). Of 80 small frozen tensors, 23 changed by up to 2e-5.

**Cause.** Blocks share flags if there are too many, and without `half_error` any move raises a shared flag.

**Test.** There is none in the project yet.
