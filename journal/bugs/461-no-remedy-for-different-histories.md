# Bug 461: with differences, the remedy for different histories is refused

Status: fixed.

An independent tester of the operator's tools found it. With key holders, after a restore, the manual's submit without `--after` got `bad_update`.

**Cause.** A move needs a named base.

**Fix.** In that one round, weights with no base are measured from the restored round, and name a history of their own, so that no trained update can join them. An outer optimizer would take the lost steps again, so there only the restored result is taken.

**Test.** `TestBanksWithDifferentHistoriesSendAnAgreedModelAsDifferences`.

**Cost.** With an outer optimizer, or beyond the step bound, this remedy gives up the lost rounds' training.
