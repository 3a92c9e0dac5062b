# Bug 209: In FLARE, a site that missed the first sum of metrics held up every later round

Status: mended.

## How it showed

An independent check of [bug 190](190-one-site-ends-a-flare-job.md) found it, in FLARE's simulator with `statistics=`, four sites and a quorum of three. One site was too late for the first round.
In each later round it waited for all of `wait`, which is an hour by default, and the server waited for it. Nothing was lost or wrong.

## The cause

All sums of a summed model are among the banks of the first. After a first sum without one bank, the next needs an operator to set the roster. The other sites log that and go on.
The late site rightly sent nothing, but then waited for that sum.

## The fix

A site that is not in the first sum does not wait for averages, and reports none. The server gets them from the sites that are in it.

## The tests

`test_a_site_that_missed_the_first_sum_does_not_wait_for_later_ones`, in `python/tests/frameworks/test_flare_site_fails.py`, fails without the fix.

## What it cost

The server gets no averages from such a site.

## The attack

An independent check ran the first case again in FLARE's simulator. One site missed the first sum, and the job published its four rounds in 26 seconds, with `wait` at 20. Each site kept its head and got the right base.
It only read the paths for a site that joins later, a first sum that is abandoned and a damaged file of the sum's banks, and found no new wait. It did not run a job in which an operator sets the roster.
The fixes of bugs 208 and 209 changed no existing test.
