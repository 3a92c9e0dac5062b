# An attack on the door

A model that wrote none of [the door](door.md) read it, with the porch, the heartbeat and part of the bank's waiting, and wrote tests on virtual time. It had twenty minutes, and ran no real cluster under load.

## What broke

| finding | state |
| --- | --- |
| [A bank that does not read its answers keeps a door shut](bugs/268-a-deaf-bank-shuts-the-door.md) | mended |
| [An idle node takes 8.4 s over 500 banks, where the gate took under 3](bugs/269-an-idle-door-is-slow-to-open.md) | open |
| [One slow node holds banks up at the others](bugs/270-one-slow-node-shuts-other-doors.md) | open |

## What held

| attempt | why it failed | how that is known |
| --- | --- | --- |
| A forged ticket, another bank's, or another round's | The signature covers the bank, the round, the place and the flag. | an earlier test |
| An early ticket, used again and again | It is good for one turn at each door. | an earlier test |
| Naming a later round, so that the node forgets that turn | A round that the node does not know counts as round 0. | reading |
| Many calls of one bank | It stands in the line once, and holds one place. | reading |
| A door that stays shut on an idle node | Only work under way shuts it. It opens within 50 ms of that work's end, failed or not. | a new test |
| Handshakes that are put off | A node's waits for nothing. Only a bank that will queue, or asks whether there is a queue, is held or refused for lack of room. Others wait only for a turn to compute, which no caller can keep. | reading |
| A heartbeat after the handler has returned, or inside its answer | One mutex covers the beat and the stop, which comes before the first write and at the return. | reading, and its tests with the race detector |

## Suspected, and not tested

- A call for the mail is timed as a read of the ledger, with its wait for the bank's download budget. Once there are letters, a bank that has spent that budget could make reads look 4 s slow.
  That would keep places for longer, and shut the door while the processor is short. Reading the letter after the timed part should end it.
- A stranger can name any errand. So it can fill the newcomers' line of a node that is short of processor time, or skip the turns as a peer. Only the limit on strangers' connections bounds that.
