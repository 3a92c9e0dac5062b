# Old disks at most voters

## The problem

If most voters get old disks, and the rest had missed the last writes, the ledger goes back ([bug 7](bugs/07-evidence-of-a-loss.md)). The earlier argument that no fix exists assumed that the cluster must go on.
But the brief lets it wait. So the question is for what it could wait.

## What no rule can do

Take three voters, and two runs.

1. The power fails at all three at one moment, and comes back a day later.
2. At that same moment the third voter dies, and the disks of the other two are copied. Those two give a bank a receipt. A day later they get the copies back, and all three start.

From that start on, each node has the same bytes on its disk, the same clock and the same messages in both runs, until that bank or an operator speaks. So a rule that is safe in the second run does one of these in both.

| the rule | what it breaks |
| --- | --- |
| Gives no receipt while a voter is dead | Rounds must go on with one node of three down. Nor is it enough, since all three disks can be copies |
| Waits for every bank after a full stop | One absent bank stops the rounds after each power cut. Any bank may be the one with the receipt |
| Waits for an operator after a full stop | The cluster must come back from a power cut by itself |
| Asks a store outside the nodes | That is one more voter, whose disk can be old too |

None of them brings the receipt back, since no disk has it. They could only turn the wrong answer into a stop.

The same two runs exist if the cluster grew after the copies and the new nodes are silent, if a node was revoked after them ([bug 1](bugs/01-revoked-node-replaces-the-ledger.md)),
and if every disk that saw an override is lost ([bug 183](bugs/183-a-voter-that-missed-an-override.md)).
