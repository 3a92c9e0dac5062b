# What the fixes after 0.1.0 cost a healthy round

Bugs 612 and 613 made a receipt wait for more, and bugs 615 and 616 changed placement. We timed 52238234 against 642b465a, which has all four.

The workload was `one-machine.toml` of `sealedsum bench`, with two rounds and a node killed in the second. The two commits ran in turn, three times each, on an idle machine with 32 cores.

| | 52238234 | 642b465a |
| --- | --- | --- |
| added wait of the slowest 1% of banks | 1.12, 0.79 and 0.89 s | 0.86, 0.89 and 0.77 s |
| the nodes' processor time | 217, 210 and 219 s | 203, 209 and 216 s |

Every check of the results passed. The difference is within the spread of the runs, so this shows no cost.

It says nothing of separate machines, of thousands of banks, or of later commits. Nor does it include whole downloads (bug 623), whose bytes are in the changelog.
