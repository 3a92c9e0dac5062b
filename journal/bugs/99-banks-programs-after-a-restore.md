# Bug 99: After a restore onto other addresses, a bank's program never finds the cluster

Status: partly fixed.

## How it showed

A test followed the guide to a restore while banks trained. Every kit had the new addresses, and the rounds were resumed. The banks' programs
went on calling the old nodes, and no round published.

## The cause

A program reads the addresses when it opens its kit. The guide said to restart the key holders, and not the banks' programs.

## The fix

The guide says to restart them. It also says, where it used to leave that to the page on models, that each added model needs its own `round resume`.

## The tests

`TestRestore` in `lab/guides`. It failed while it followed the old guide.

## The cost

One more step for each bank. A program that is not restarted still answers `unavailable`, and names the old address.

## The attack

An independent check read the guide beside `TestRestore`, and ran that once. The test takes its commands from the guide, and restarts the banks' programs and resumes the added
model where the guide says so. Nothing was found. The mend is in the guide alone: a program that runs still does not notice that its kit has new addresses.

## The second fix

Before each retry, a bank's program now looks whether its kit's list of nodes has changed, and takes in the new addresses. That costs one `stat`. `TestABankFindsTheNodesThatItsKitHasGained` tests it.

The first form looked only in the common path of a call. Without its restart of the banks, `TestRestore` then failed three times in five under the race detector, since the question for a round's key takes another path.
An upload that is under way may still stay with the old replicas until its patience ends. So the guide and that test still restart the banks, as they do the key holders.
