# Bug 238: A large bound coarsened the tolerance in silence

Status: mended.

## How it showed

With a bound of 1,000 and no tolerance, a review saw an error of 6.2e-4 after a training step of 1e-4. Nothing warned of it, and most of the documents said 1e-5.

## The cause

The default tolerance is the bound over 800,000, and no command said when that applied.

## The fix

`deal` refuses a bound above 8 unless the cluster file has a tolerance. `dev up`, `local_cluster` and `plan` say what the tolerance became.
`model add --bound` and `model reshape --bound` already kept the model's tolerance or refused, and a bank must name a coarser one to accept it.
The check is made only at the founding, so `deal --add` and `--refound` still take the file of a federation that exists.

## The tests

`coarse-tolerance.txtar` and `plan.txtar` in `cmd/sealedsum/testdata`, and `python/tests/test_files.py`.
