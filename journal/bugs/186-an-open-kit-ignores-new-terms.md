# Bug 186: A Go program that kept its kit open ignored `terms accept` and `model accept`

Status: mended.

## How it showed

An independent tester of the clients found it. A program held a `client.Bank` while its bank ran `terms accept` with a higher quorum. It still submitted
to a round with the old quorum, and the only other bank in that round read its update. After `model accept` it went on getting `terms`.

## The cause

The client read the bank's choices once, when it opened the kit. The command and the Python package open the kit for each call, so they did not show it.

## The fix

Each call that uses the cluster reads the choices again, and fails if they cannot be read. That covers the terms, the accepted limits and `whole_downloads`.
An upload is checked and signed with those terms, and no longer with a copy from the start.

A call that is under way may finish under the terms with which it began, as a command that is running does. A key holder still needs a restart, as [its guide](../../docs/holders.md) says.

## The tests

`TestAProgramThatKeepsItsKitOpenFollowsTheTermsThatTheBankAccepts`, with and without key holders, and
`TestAProgramThatKeepsItsKitOpenFollowsTheLimitsThatTheBankAccepts`, both in `client`, fail without the fix.

## What it cost

Each call reads two small files. A program's calls fail while its kit's `federation.json` or `choices.json` cannot be read.

## The attack

An independent check ran the tester's Go program again, and it followed both commands. The rest was reading. The choices are replaced in one step, so no call sees half a file.
Sending a lost piece again does not look at the terms, so stricter ones do not keep a bank from mending a round. It found no fault.
A program that opens its kit by a relative path must not change its working directory, even if its state folder is elsewhere.
