# Bug 20: A key holder with an old or rotten disk never catches up

Status: partly mended.

## How it showed

Two of four holders came back with an old disk, one after the other, or each had one flipped bit in a different upload. The round had its receipts and could
never be unmasked. A holder with an old disk also pledged for a second set of banks.

## The cause

Only the shares of holders that were away were kept by others. Every other share was on one disk, and one missing share bars a holder from the round.
Nothing ever told a holder what it had pledged.

## The fix

- Each holder that passes an upload keeps copies of the sealed shares of the `n - t + 1` holders before it. At most `n - t` fail to pass, so at a receipt every share is on two disks.
  No later call replaces a copy.
- When a holder returns, each node asks it which receipted uploads it lacks. It brings those shares, and the copies that the holder keeps for others. At the close it brings the shares again.
- A holder that unmasks a round saves the pledges that it saw. A node shows a holder that returns its own last one. If its disk lacks that, it records it, and pledges in
  no earlier round. Only its own signature counts, which now covers the model too.

- A bank sends its envelope again while a closed round waits: from `fetch` after a minute, and from a repeated `submit`. So a round gets past old disks at all holders at once, if its banks come back.

After the certificate authorities are replaced, a holder takes back no share that was signed under the old ones.

## The tests

`TestHoldersThatComeBackWithOldDisksOneAfterAnotherLoseNoShare`, `TestHoldersWhoseSharesHaveRottedCatchUpAtTheClose` and `TestAHolderWithAnOldDiskIsToldOfItsPledges` in `client`;
`TestBanksSendTheirSharesAgainIfAllHoldersHaveOldDisks`; `TestAHolderThatIsShownAPledgeOfItsOwnPledgesForNothingElse`; `TestEveryShareGoesToMoreHoldersThanMayFailToPassIt`.
`TestAHolderWithAnOldDiskDoesNotVoteASecondTime` shows what is left, and is expected to fail.

## What it cost

With 7 of 10, a holder receives and stores five shares for each upload instead of one, and syncs twice instead of once. The time was not measured. The protocol has five new calls to holders, one from banks, and a new form of pledge.
While a closed round waits for its holders, each waiting bank sends two envelopes, less and less often.

## What is left, and why

A holder pledges a second time if no honest node reaches it first. We think that no protocol avoids this, unless rounds need more holders or a holder has a counter outside its disk.

Take 7 of 10, with lying nodes, three corrupt holders, and an honest holder F. Compare two runs.

1. Set A is pledged by F, the corrupt three and three more. The last three honest holders hear nothing. F's disk is rolled back. Nodes then connect only F, the corrupt three and
   those last three, and ask for set B.
2. There never was a set A. F restarts with its true disk, three holders are away, and the nodes ask the same seven for set B.

Each of the seven has the same disk and gets the same messages in both runs. In the second they must unmask B, since rounds go on while three are away. So they do in the first.
Having F wait for fresh statements from six others changes nothing, because those six are there. Waiting for seven others would stop this run, but every ordinary restart
would then count as one more holder away, and after a restart of all with one lost, the threshold would in effect be eight. Two old disks would defeat that again.
With at most two corrupt holders and one old disk, only one set is ever unmasked.

## The attack

**Found, and mended:** when all the holders of a share lost it together, the round was lost although every bank still had its envelope. Banks now send it again.
The test fails with the node's half taken out. A second check read this further mend for a bank that sends other shares the second time. The signed header has the hash of each share, and the node takes only the header that the receipt names. It ran nothing for it. The holder's own tests of pledges and copies were run with their fixes taken out, and fail.

By reading: the copies do not weaken promise 13. Each is sealed to its own holder and bound to its header, and the nodes have carried them all before. So three holders with all the
nodes can still open three shares. `witness` gives out only pledges that nodes have seen, and `recall` can only make a holder refuse.
A lying node or holder can put a false copy in first, which is then never replaced. That costs a copy, and such a liar can stop a round anyway.

The argument for the rest holds. One lying node is enough to be first at a holder that restarts. We also thought of having banks sign a number that each holder draws at its start, so that a holder
pledges only for uploads made since. That stops the second pledge, but a restart of four holders would then lose a round with its receipts.
