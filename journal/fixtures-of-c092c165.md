# What commit c092c165 stored, and the migration's own program

## The record

`testdata/releases/c092c165` was written by that commit's programs, before any format changed, with `go test -run TestRecordThisRelease . -record -as c092c165`.
It has what the two earlier records have: kits, data folders with an open round, key holders, the screen, a history with an expulsion, a model of differences, and plain and encrypted backups.

Three things were added, because the next changes were known to touch them:

- a federation of four nodes, whose fourth node has no vote there;
- a PyTorch network with a tie, a frozen layer, constants, a variance and batch normalization, with and without FedAdam, whose roles that commit guessed;
- a model for statistics with one answered question, and a privacy budget.

The test of FedAdam first expected a step of the learning rate, and got 1.54 times that. The optimizer has no correction of bias, so the third step depends on the first two.
That makes it a test that the moments were kept.

## The upgrade

The rolling upgrade from commit be12c78c could not survive protocol 18, which refuses it on purpose. The two one-stop upgrades, from 5a25a4ca and from c092c165, run the real old programs.
The rolling upgrades now start from commit af253987, which speaks protocol 18. We first had them start from today's code with a lower number, and a second reader
found that weaker, since it cannot show an accidental change of a format.

## The migration

`sealedsum-migrate` has the conversion of commit 3bbdef7's data, and no other program links it. `sealedsum migrate` and `sealedsumd migrate` hand over to it as `bench` does to the lab,
so the documented steps work as they stand.
