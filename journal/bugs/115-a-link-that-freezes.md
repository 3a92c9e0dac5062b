# Bug 115: A bank whose slow link freezes for seconds sends its pieces again, and can miss the round

Status: open.

## How it showed

In one run of the Harrowgate case, a straggler that could have finished was left out. That was put down to the script. An independent check then played eight
banks, each with 4 MB to send, through the same proxy to five sound nodes. Each row is one run.

| link | it stands still for | what the banks sent | outcome |
| --- | --- | --- | --- |
| 100 kB/s | never; a node was killed | 108 to 116% | all had receipts by 50 s |
| 100 kB/s | 0.5 s in every 2; a node was killed | 108 to 118% | all had receipts by 64 s |
| 100 kB/s | 2 s in every 8; a node was killed | 142 to 168% | four missed the round, whose deadline was 80 s |
| 100 kB/s | 2 s in every 8 | 133 to 161% | four missed it |
| 50 kB/s | 3 s in every 12 | 159 to 269% | the link needs 107 s. The four that had declared their speed took up to 193 s. The others were stopped at 270 s, without receipts |

It costs time and a place in a round. It loses nothing that has a receipt.

## The cause

A call that has moved nothing for 2 s, and whose node answers no ping, [is given up](../stopped-or-slow.md). A bank's own frozen link looks the same. Every piece in flight
is then sent again from its start. A late ping makes the bank more patient, but only until a quick one replaces it.

## The fix

None has been tried. An idea: before giving a node up, ping a second one. If that is silent too, the link is the likelier cause, so wait for as long as a ping may take.
Nodes use the same code towards each other, so this needs the whole fault campaign.

## The tests

`TestAPieceCrossesASlowLinkThatFreezesForSomeSeconds` in `internal/shared/transport` is expected to fail. With a freeze of one second, the same test passes.

## The cost

None yet.

## The attack

There is no mend to attack.
