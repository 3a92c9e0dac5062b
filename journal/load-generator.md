# The load generator

The generator has to play hundreds of banks on a few cores, on one machine or thirty, without becoming what is
measured and without letting a wrong round pass.

## Records, then a judge

Generators only write down facts: times, answers, hashes, fingerprints. One pure function turns the records of all
generators into the report. A run on one machine is the same code with one generator, so the many-machine path is
exercised by every test, and each check is shown to fail by forging one field of a real run's record.

With 40 banks, 3 generators and 3 rounds, a record was 26 to 44 KB.

## Checking accuracy without moving plaintexts

The first plan was for each generator to sum its own banks' plaintexts in float64 and send that sum to generator 0.
That is 8 bytes a parameter from every generator: 1.2 GB a round for 5 million parameters on 30 generators, and 24 GB
for 100 million. It was not built.

Values come from a counter-based generator instead, so any range of any bank's update can be redrawn anywhere. Each
generator takes a range of parameters for *all* banks, decrypts that range of the aggregate that it downloaded anyway,
and reports a count and a worst error. The total work is the same, and nothing travels. The judge insists that the
counts add up to the whole model and that all generators read the same bytes.

Drawing is a table of 65,536 quantiles with interpolation, and the exact inverse in the outermost cells so that
Student's t keeps its tails. It took 26 ms for 5 million values, and about a quarter of the time of encrypting them in a profile.

## When a straggler starts to read

A bank waits for the result from the end of its upload, or from the planned close if that is sooner. Reading only after
the upload would charge a `late` bank's own delay to the cluster. Waiting from the opening would hold 10,000 long polls
all round, which no real bank does.

This hides one thing, so the log gives it separately as the time at which a round was "over": how long a doomed upload
goes on. In the first runs a bank at 0.1 MB/s heard `round_closed` 22 s after the close, when its piece ended.

## What "after the close" means

The close time in a manifest is when a node proposed it, and a receipt can rightly commit between that and the close's
own commit. So check 6 counts from the first moment at which anyone was told of the close, which needs no guess about
how long a commit may take.

## Sockets

With 1,000 banks under a limit of 2,000 open files, on a heavily loaded machine, the median bank finished its download
19 s after the publication and the last 21 s after. That all finished together suggested that each held only some of
the sockets that it needed. Downloads now queue when the limit cannot cover them all, and the report says when that happened, since the
wait is the generator's and not the cluster's.
One repeat, under a load that was not controlled, gave 7 s and 12 s.
