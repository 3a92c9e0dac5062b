# What the door and three witnesses cost, together

51b61273 and 2367222f ran alternately, three times each, on an idle machine of 32 cores (AMD EPYC) with one disk. Every run's sums were checked and right.
The figures are in the order of the runs. 2367222f has the door, the budget, three witnesses, and the fixes of the ledger and of training. It lacks the last changes to admission.

| measure | 51b61273 | 2367222f |
| --- | --- | --- |
| the real `submit` of 100,000 parameters to five idle nodes, median of 60, in ms | 65, 78, 67 | 78, 78, 80 |
| the same, the slowest | 178, 135, 169 | 116, 148, 107 |
| from the last receipt until `fetch` ends, median of 15, in ms | 57, 65, 56 | 63, 63, 63 |
| 560 banks on links of 2 MB/s, three nodes: MB/s for the cluster | 133, 134, 138 | 287, 297, 248 |
| the same, p99 added wait in s | 37.4, 36.8, 35.3 | 7.8, 6.9, 11.7 |
| the same, the nodes' processor seconds | 157, 166, 150 | 164, 150, 171 |
| the same, a node's peak memory in MB | 745, 755, 889 | 1,018, 1,012, 1,022 |
| one round of `one-machine-stampede`: MB/s | 517, 900, 770 | 993, 721, 539 |
| the same, p99 added wait in s | 17.9, 9.9, 11.0 | 8.8, 12.1, 15.6 |
| the same, a node's peak memory in MB | 669, 671, 675 | 843, 877, 842 |

- A light `submit` costs about 10 ms more. It now asks three nodes for the key and for the receipt, but the changes were not timed apart.
- Slow links gain about twofold. A node takes 83 to 99 MB/s of the banks' bytes, measured from the first byte to the last receipt, which includes the 12 s in which banks arrive.
- The stampede's speed varies more between runs than between the commits.
- Nodes use a quarter more memory, since more uploads are read at once.

The later bench's banks also confirm their receipts, so its waits include more than the earlier one's.
