# Bug 461: with differences, the remedy for different histories is refused

Status: open.

An independent tester of the operator's tools found it. With key holders, after a restore, the manual's submit without `--after` got `bad_update`.

**Cause.** A move needs a named base.

**Test.** There is none in the project yet.
