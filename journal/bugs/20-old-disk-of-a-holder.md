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

A bank does not send its envelope again. So a share is lost if all its disks lose it before any catches up, and a round if that happens to more holders than it can spare.
After the certificate authorities are replaced, a holder takes back no share that was signed under the old ones.

## The tests

`TestHoldersThatComeBackWithOldDisksOneAfterAnotherLoseNoShare`, `TestHoldersWhoseSharesHaveRottedCatchUpAtTheClose` and `TestAHolderWithAnOldDiskIsToldOfItsPledges` in `client`;
`TestAHolderThatIsShownAPledgeOfItsOwnPledgesForNothingElse`; `TestEveryShareGoesToMoreHoldersThanMayFailToPassIt`.
`TestAHolderWithAnOldDiskDoesNotVoteASecondTime` shows what is left, and is expected to fail.

## What it cost

With 7 of 10, a holder receives and stores five shares for each upload instead of one, and syncs twice instead of once. The time was not measured. The protocol has five new calls and a new form of pledge.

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

Not attacked yet.
