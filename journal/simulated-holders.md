# Key holders in the simulation

## The problem

The holders' recovery was tested only by a few chosen crashes of real processes, and no test cut a holder's power. The
[simulation](simulation.md) ran the relay, but never with a holder to call.

## How they were added

| question | choice | why |
| --- | --- | --- |
| Random ciphertexts, as in the other seeds, or real ones? | Real, of one or two ciphertexts. | The screen refuses anything else. The oracle can then decrypt each round and compare it with the banks' numbers. |
| In some of the existing seeds, or in new ones? | New ones, from 1,000,000,000 on. | Every earlier seed keeps its scenario. A seed with holders took about 0.95 s on a busy machine, so `make simulate` runs a quarter as many. |
| A real folder for each holder, or a simulated one? | Simulated, behind `holder.Files`. | A real one cannot lose what was not synced. |
| Do its writes take time? | No, but each can fail or be struck halfway. | A holder has locks while it writes, and simulated time stands still while anybody waits for a lock. So two calls to one holder never overlap here. |

There are four holders, of whom three are needed. Any number may be killed, paused, cut off or lose power. One of them is *weak*: it may get an old or an empty disk,
or stay away for good, and a lying node has its key. That node asks holders to open random sets of banks. Banks cheat in five ways.

The oracle checks every vote as it leaves a holder: it is durable, is for a quorum, and is that holder's only one. No two sets get sums. At a receipt, each share is on its
holder's disk or on two others, and the upload was no cheat's, but for a bad share given to a holder that was away. Each published average is right. Rounds go on once the faults heal.

## What it found

1. **A round's folder was not always durable.** If a holder was killed, or its write failed, between making the folder and syncing its parent, it found the folder next time
   and never synced it. A loss of power could then take shares that it had answered for. Two of the first 30 seeds showed this.
2. **A spare share that could not be saved was owed for ever.** It could not be delivered, so its holder counted as behind for the rest of the round. With one more holder away, no upload
   passed. One seed in 1,000 showed this (1000000892).
3. **A replica whose disk hung blocked the screen.** The relay asked replicas for a sketch one after the other, with no limit, and an upload always starts with the same one.
   Now it asks the next after 1 s, and gives up after 6 s. One of about 1,170 seeds showed this (1000001392).

Writing the harness showed a fourth. A holder kept the nodes' addresses only in memory, so it could not restart once all those in its kit had been replaced. It now saves them.

## Results

After these changes, 1,600 seeds from 1,000,001,400 passed at 6c71ac4. They had 6,545 published rounds and 16,599 receipts, of which 2,754 came with a holder away. They refused 5,098 cheating uploads, and
struck a holder 2,649 times in the middle of a write. The last two bugs each took about 1,000 seeds, so a run of this length may well have missed others.

Eight bugs are planted, and each is caught and replays: a second vote, a minority that elects, a miscounted quorum, an ignored verdict, spares that are not saved,
a folder and a vote that are not synced, and no catching up.

It does not cover more than four holders, a holder that lies in its parts or sums, rot on a holder's disk, the rotation of holders, or added models.
