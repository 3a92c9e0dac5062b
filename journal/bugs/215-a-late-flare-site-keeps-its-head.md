# Bug 215: With `restore_head=False`, a FLARE site that missed the first round kept its old head

Status: mended.

## How it showed

An independent tester of the clients suspected it from the code. In FLARE's simulator, two jobs then ran one after the other, with three sites of which each round selected two.
In the second job, the site that was first selected in the third round went on from the first job's head, with no error. The others began with the untrained head, as asked.

The reverse happened too: a site that restarted during a job's first round reset the head that it had trained in that round. A copy of that head was kept.

## The cause

A site took any task after a job's first round for a sign that it had already reset its head in that job, and any task in the first round for a sign that it had not.

## The fix

It writes the job's ID beside the checkpoint, in `MODEL.flare-job`, and resets the head only for another job, as Flower does since [bug 171](171-flower-resets-the-head.md).
The simulator gives all jobs the same ID, so there the note is in the simulator's workspace, which each job empties.

## The tests

Two tests in `python/tests/frameworks/test_flare_resets_the_head.py` fail without the fix: `test_a_site_that_is_not_in_a_jobs_first_round_starts_with_the_untrained_head`
and `test_a_site_that_restarts_in_a_jobs_first_round_keeps_what_it_has_trained`. They use real nodes and the real filters, and stand in for a restart with an empty context.
A third stands in for the simulator's workspace. The first case was run again in the real simulator, and every site began each job with the untrained head. FLARE was not run outside its simulator.

## What it cost

One small file. With `restore_head=False`, a site that loses its state folder and restarts in the middle of a job now begins with the untrained head, as in Flower. It used to get `CheckpointError` if it was in the latest round.

## The attack

An independent check ran two jobs with `restore_head=False` in FLARE's simulator, with a PyTorch model that has batch normalization. The first had one thread for two sites.
In both, each site began with the untrained head and kept its training from round to round. A restart outside the simulator was only read in the code. It found no fault.
