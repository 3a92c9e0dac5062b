# A billion parameters against FLARE, and through each interface

**Problem.** A round of a billion parameters at two banks should take half the time of FLARE's unencrypted FedAvg, and a quarter of its server's memory. The two had never been raced.

## The race

`benchmarks/flare/large.py --parameters 1e9` gives each bank a PyTorch model in bfloat16, moves it anew in each round, and checks a sample of each average against float64.
The clock runs from the moment that both banks have trained until both have loaded the average. The machine was an idle 32-core AMD EPYC with one disk, which takes about 0.5 GB/s.

FLARE 2.9.0 ran in its simulator, with a process for the server and for each site, and streamed its tensors. It had no TLS, polled every 0.05 s, and stored only its average.
SealedSum ran three nodes at a tolerance of 1e-3. They and both banks shared the one disk.

| system | each round, s | servers' memory, GB | written a round, GB |
| --- | --- | --- | --- |
| FLARE, default chunks | 37.8, 39.5, 25.4 | 22.2 | 2 |
| FLARE, chunks of 8 and 64 MB (`flare-quick`) | 19.7, 19.8, 17.9 | 19.1 | 2 |
| FLARE, tensors offloaded to disk (`flare-lean`) | 21.5, 20.6, 20.3 | 13.6 | 2 |
| whole weights, at first | two rounds did not end in 170 s, with the setting up | | over 40 |
| differences, at first | 80.6, and the second did not end in the time allowed | | |
| whole weights, at first, with every file in memory | 38.0, 41.8 | 3.8, and 1.3 at the largest node | |
