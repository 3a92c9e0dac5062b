# A fault model, and five nodes

## The problem

After 230 bugs, 37 were open, and fixes had begun to cause new ones (227 and 228, and the undone third fix of 198). The promises named no limit on faults, so every
proof that two runs look alike counted as a bug, and each got another mechanism. A model checker that searched every run of one round showed which of them no design can close.

| case | why no code closes it |
| --- | --- |
| Two forgetful voters of three (7, 45, most of 1) | A write may be on just those two. Afterwards all three hold what they would if it had never been made |
| A false "gone" (183) | The voters that return never heard of the override |
| One compromised node and one down, of three (13, 14, 135) | Two majorities may share only the compromised node |
| Every honest copy lost (15) | Nothing is left to read |
| What follows from exact averages (47, 55), and a holder that forgets (20) | The leak is in the result itself |
| The second of two voters (177) | Waiting is the safe side |

## The options

| option | verdict |
| --- | --- |
| Go on mending each case | It does not end, and the voter had grown by half |
| Have most banks endorse the ledger after a cold start | The checker breaks it: two banks that find their receipts are a majority, and the third's is lost |
| Have all banks endorse | Holds, but one absent bank then stops the rounds after each power cut |
| An outside witness of each write | Holds, but is one more disk that is trusted never to go back, and a single point of failure |
| **State the model, make five nodes the default, and freeze the voter** | Chosen |

With five voters the checker finds no loss with two bad disks, and finds one with three. So the model's numbers are tight.

## What follows

- The cases above are limits. They keep their tests, which are expected to fail, and are never called fixed.
- `deal` refuses to found a cluster of three or four nodes unless the cluster file has `allow_fewer_than_five_nodes`. It used to print a note, which also claimed falsely that five nodes
  go on by themselves after a power cut that leaves one dead. `deal --add` is not refused, so a small cluster can still grow. Trial clusters keep three nodes, since they hold nothing of value and start sooner.
- A change to the voter needs a failing test first.
