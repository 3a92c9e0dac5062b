# Bug 232: Metrics vanished on their way to the framework's server

Status: mended.

## How it showed

A `NumPyClient` reported its accuracy as the `numpy.float64` that `np.mean` returns. The server got the loss and no accuracy, and nothing was logged.

## The cause

The translation tested for the exact types `int` and `float`. Looking for the same kind found three more: True and False were dropped too, FLARE's aggregator dropped the list
that an array's average is, and two records of one Flower reply overwrote each other's names.

## The fix

One function, `_metrics.numbers`, serves all three routes. It takes whatever converts to real numbers, but for text, and logs the name of anything else.

## The tests

`python/tests/frameworks/test_metrics.py` sends every type that each route accepts, with `statistics=` and with `reveal_metrics=True`.
