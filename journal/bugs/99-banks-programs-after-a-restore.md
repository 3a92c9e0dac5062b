# Bug 99: After a restore onto other addresses, a bank's program never finds the cluster

Status: fixed.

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

## A second fix, which was undone

In commit 2bda45d4, a bank's program looked at its kit's list of nodes whenever one was silent. That was not enough.
Without its restart of the banks, `TestRestore` failed three times in five under the race detector: a call that was under way stayed with the old nodes until its patience ended.

Commit 264da8ed looked before every retry. `TestOneNodeCannotHoldABankToTheOldKey` then failed, since its bank, which is to reach only the liar, could find the honest nodes in its kit. So the guide still has the restart.

## The third fix

A bank again looks before every retry whether its kit has changed, which costs one `stat`. That liar's bank now keeps a kit that names only the liar for as long as it is to reach no other node.
`TestARunningBankFindsTheNodesThatItsKitHasGained` was expected to fail, and passes. The guide still has the restart, which does no harm.
