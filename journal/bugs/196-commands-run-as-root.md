# Bug 196: An override or a restore that is run as root keeps the node from starting

Status: mended.

## How it showed

An independent tester of the operator's tools followed the guides as root, with nodes that ran as another user, as the systemd unit has them. Each node then exited with "permission denied". No data was lost.

## The cause

Only the guide's `init` named the user to run it as.

## The fix

The guides now name the user for `override`, for `restore`, and for every command that writes to a node's folders. The tester's control, which runs them so, passes.
The programs do not refuse root, since a node in a container may itself run as root on another user's folder.

## The test

The tests of both guides in `lab/guides` now require that sentence. They check only its wording.

## What it cost

Nothing.

## The attack

An independent check ran the tester's override and restore as the nodes' user, as the guides now say, and both pass. The programs are unchanged, so an operator who runs them as root still has to `chown` the files. systemd itself was not run.
