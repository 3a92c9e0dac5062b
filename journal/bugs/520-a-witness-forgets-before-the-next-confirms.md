# Bug 520: A witness loses its disk before the next one confirms

Status: fixed.

**Who found it.** The author of [the rules for departures](../departures.md), by reading. It is K87 in the list of known bugs.

**How it showed.** A witness confirms a receipt, loses its disk, starts again and hears all the others. Only then does a second honest node see the receipt, and confirm it.
The bank counted both, though only one had it. A liar could then drop the receipt with that one out of reach.

**The cause.** The second witness cannot know whom else the bank counts.

**The fix.** Nodes tell each other when their process began. A confirmation names its own process, and the last that its node has heard of every other (`starts`).
If the second witness does not name the process that gave the first confirmation, the bank asks the first again. An answer to a later question always counts, so a liar's lists cause a few more calls and no loop.

**Not chosen:** to ask the witnesses twice, which adds a round trip to every receipt. Or to pass over no silent node in a round with a restart, which lets a restart and a death stop the round.

**A wrong first version** named a process by its time alone. Nodes that began in the same instant then passed for each other, as a liar could have on purpose. It is now a hash of the name and the time.

**The test** is `TestAWitnessThatLosesItsDiskBeforeTheNextConfirmsIsAskedAgain`.

**The cost** is 12 bytes for each node in each confirmation, with four nodes or more. We have not timed it.
