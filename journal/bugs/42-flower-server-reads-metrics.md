# Bug 42: a Flower server read one bank's metrics

Status: mended.

## How it showed

With `weighted_by_key="loss"` the loss came back in an error, and a count of frauds in the receipt. A refusal by the
screen carried the update's norm.

## What caused it

The mod took the name of the weight from the server. It censored the app's reply and some errors, so whatever it had not
thought of passed.

## The fix

The bank names the weight, and the mod builds each reply anew.

| what goes back | |
| --- | --- |
| after training | the receipt, with its weight |
| with `statistics` | the round that has the bank's metrics, and later the federation's averages |
| for FedAvg's own checks | no arrays, and a weight of 1; or the bank's metrics, if it chose `reveal_metrics` |
| a mistake in the setting up, such as a missing kit | fixed words |
| any other failure, of the app or of the package | the kind of error, if it is one of SealedSum's. The words go to the bank's log |

## The test

The tests with `naming_it`, `the_norm` and `only_what_they_need` in
`python/tests/frameworks/test_flower_server_is_not_trusted.py`.

## What it cost

The mod has one more option, `weight_key`. Whoever runs the server must ask a bank why its task failed.

## The attack

An independent check read every reply and error of the mod, and found no number of one bank's but the receipt's weight.
The server does learn which kind of error a bank had. No new attack was run.
