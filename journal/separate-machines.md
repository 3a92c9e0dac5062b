# The targets on separate machines

## The questions

On one machine the nodes share their cores and one disk with each other and with the banks, so Harrowgate runs there only at a fortieth of its size.
These questions need each node to have two cores, a disk and a link of its own. Each gets the smallest cluster that its target names.

| question | machines |
| --- | --- |
| With 300 banks of 200 MB, what does a silent site cost at the peak, at the close and in the download? Are busy nodes slow to give it up? | 12 nodes in three sites, and 8 generators of 4 cores, which hold the 60 GB of ciphertexts |
| Do six nodes carry Harrowgate through a kill, and what do they spend their time on? | six of the same |
| Do 15 nodes carry 10,000 banks, and where does the added wait go? | 15 nodes, and enough generators that the download does not measure them |
| With a disk each, how long does the close of a billion parameters take? | 12 nodes, and generators that hold 64 GB |
| Which of the banks' calls are wasted once such nodes are saturated? Starved processes on one machine did not show it | 6 nodes with the same load each, and 3 generators |
