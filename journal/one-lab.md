# One lab, outside the product

## The problem

The load generator and the fault campaign were linked into `sealedsum`, the program that a bank must audit. They had also grown
apart. Each had its own banks, its own record and its own checks, and faults had one implementation for a local cluster and another
for a running one. The generator's attacks built pieces and chose replicas by hand, so each change to the protocol had to be made
there again. A check that was added to one tool was missing from the other.

## The choices

**A second module.** `lab/` has its own `go.mod` and its own program, and `sealedsum bench` replaces itself with that program. A
`go.work` joins the two modules. Without it, every new dependency of the product would break the lab's build until someone tidied it.

**Banks misbehave by changing the real client's requests.** The other option was to keep hand-written calls for each attack. Now an
attack starts a real upload, and an interceptor in the HTTP transport rewrites, cuts or drops what the client sends. The client
still asks for admission, finds the replicas and fails over. The one exception is `flood`, whose calls no real client would make.
The cost is that a stalled connection or a forged piece now waits for admission like any upload.

**One record, the campaign's.** It has a start, an end and an outcome for each call, and the generator's record could be derived
from it but not the other way round. Four of its checks took time quadratic in the number of banks, and now use maps. Merging and
checking two rounds of 2,000 banks from two generators took 0.15 s, and their records were 4.2 MB. Times from different machines are
compared with 0.1 s of slack, and those from one machine exactly. The search for one order of all answers still runs only in a
campaign, where few uploads overlap.

**The campaign's ciphertexts are in files.** Each is a mapped, unnamed file that lasts for one bank's turn, so the system can
reclaim the memory. The generator keeps its own in memory, because reading a disk would disturb what it measures.

## What it saved, and what it did not

We aimed at a fifth fewer lines, and missed. The generator, the campaign, the checks and the injector went from 8,126 lines to about
7,400, which is 9%, while gaining `slow-link`. The guess was that most of the two tools was the same thing twice. In fact the
larger parts are their own: keeping generators in step and measuring for one, and drawing faults and waiting for recovery for the other.

What each gained from the other matters more. Workloads are now checked for the chain of manifests and run the product's own audit. The
campaign checks TLS and each receipt's digest, and its banks also resume, damage a piece and lose a receipt.
