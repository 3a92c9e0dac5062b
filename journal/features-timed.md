# Each feature, timed

## The question

Is any finished feature much slower through one interface, or on a small or a large input, than the main path would suggest?

## The method

`benchmarks/interfaces/run.py --kind` times a bank's first round through Go, the command and Python with NumPy. `benchmarks/features.py` times the statistics, a backup and its restore.
Each checks its results. The sizes are ones that nothing had been tuned to. These are single runs on four cores of a busy machine, with three nodes whose data was in memory, so differences of a third mean little.

| seconds to submit; to fetch | parameters | Go | the command | Python |
| --- | --: | --- | --- | --- |
| whole weights | 30,000 | 0.04; 0.01 | 0.07; 0.03 | 0.07; 0.02 |
| differences | 30,000 | 0.05; 0.01 | 0.06; 0.04 | 0.09; 0.02 |
| four key holders | 30,000 | 0.07; 0.01 | 0.10; 0.03 | 0.10; 0.01 |
| whole weights | 23 million | 0.52; 0.27 | 0.68; 0.37 | 0.72; 0.33 |
| differences | 23 million | 1.37; 0.37 | 1.37; 0.61 | 1.59; 0.63 |
| four key holders | 23 million | 0.71; 0.23 | 0.83; 0.35 | 0.95; 0.32 |

| seconds, for three banks in one Python process | 700 rows of 23 each | 1.3 million rows of 23 |
| --- | --: | --: |
| moments | 0.18 | 1.23 |
| histogram | 0.08 | 0.63 |
| quantiles, in five rounds | 0.31 | 1.72 |
| scores, of one column | 0.08 | 0.19 |

| seconds, through the command, for three rounds | 30,000 parameters | 23 million |
| --- | --: | --: |
| a backup | 0.11 | 0.95 |
| the same again, with nothing new | 0.07 | 0.77 |
| `dev restore` | 0.02 | 2.04 |
| the nodes' start after it | 1.35 | 3.56 |

The statistics were timed only through Python, and backups only through the command.

## What it shows

No interface is far behind another: Python and the command add 0.02 to 0.3 s to Go.

The widest gap is the first submission of differences, at twice that of whole weights. That is the trial cluster's convenience: the bank first downloads the initial weights from the nodes.
In a real federation it gives them with `sealedsum base`. With 23 million parameters, the command then took 0.70 s of processor time for its first submission and 0.76 s for its second, against 0.61 to 0.68 s for whole weights.
Without `base` the first took 1.33 s, and `base` itself 0.30 s. These are single runs.

The next is a backup with nothing new, which takes four fifths as long as the first. It downloads nothing, and on one machine the download is the smaller part.
The rest is the check that the backup is whole: every file is read and hashed to see whether it must be fetched again, and then once more for the audit, which also shrinks each sum.
For 355 MB that took 1.5 s of processor time, against 1.8 s for the first backup. The profile is flat, with 13% for hashing at its top. By that, one reading in place of two would save under a quarter.
To trust an earlier audit would save nearly all, and would call a backup whole that has rotted since. Neither was changed.
