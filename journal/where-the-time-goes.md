# Where the time goes

## The question

In the brief's own round, what do six two-core nodes spend their time on, how far is that from the least that the hardware needs, and why are the last ones last?
One machine cannot say: there the nodes share one disk and their cores, and none is slower than another.
The smallest cluster that answers it has six nodes, and eight generators of four cores, which hold the 60 GB of ciphertexts.
