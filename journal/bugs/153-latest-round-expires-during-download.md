# Bug 153: A loop ended when the latest round expired during its download

Status: mended.

## How it showed

An independent tester of the clients found it. A bank was paused while it downloaded the latest base, for longer than rounds are kept. `run` then ended with `Expired`. No data was lost.

## The cause

The loops asked again only after an outage. `Expired` and `Abandoned` were passed on, although they only mean that another round is the latest by now.

## The fix

When a loop asks for the latest round, both now count as an outage, so it logs why and asks again. The simulation's banks do the same.
A task of Flower or FLARE whose named round expires while it waits goes on from the latest.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`:

- `test_a_latest_round_that_goes_during_its_download_is_asked_for_again` and `test_a_task_whose_round_expires_while_it_waits_trains_from_the_latest` fail without
  the fix. They make up the error. The tester's own case, which pauses a real download, was run again by hand and passes.

## What it cost

A bank that is always too slow for the retained rounds now keeps trying, and logs that, instead of ending.

## The attack

An independent check ran the tester's case again, and it passes. By reading, a node that always answers `expired` can now keep a loop waiting, as it already could
with `unavailable`. It found no fault.
