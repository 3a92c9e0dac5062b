# Bug 422: Behind one full link, no bank gets a receipt in time

Status: fixed.

## How it showed

An independent tester of overload found it (stress 1). Of 72 banks behind a link that carries 24 updates by the deadline, none had a receipt by then. The round closed after three deadlines, with 16.

## The cause

The door timed a piece only once it had arrived, so it let everybody in.

## The fix

The nodes compare what arrives, and let few uploads through a link that they find full. [The entry](../full-link.md) has the design, the runs and the cost.

## The test

`TestFewUploadsShareAFullLinkAndSlowBanksGoSideBySide`, in `admission`, has five doors and a model of the link.

## The attack

An independent tester put six stragglers behind one narrow link of their own. The nodes took it for the cluster's, and quick banks waited 15 to 39 s at the doors. In two runs one was left out.
Doors now let a scout in. In one run of that script all six quick banks then took 1 s. The test is `TestStragglersThatShareALinkKeepNoOtherBankOut`.
